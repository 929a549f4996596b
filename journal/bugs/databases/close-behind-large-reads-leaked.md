# A close behind large reads kept their memory for good

Found by the customer's list: `zk_close_behind_large_reads_leaks_budget`.

## How it showed
After 150 short sessions, each read of 1 MB cost their client its connection.

## Cause
A gateway told the replica nothing of a client that left while closing, so that its close would still take effect. Its answers then waited for credit for ever.

## Fix
The gateway answers output for a connection that has gone with unlimited credit. The replica then drops that output, and goes on to the close. One of 0.8.0 sends it, which frees the memory too.

## Cost
None.

## Tests
The script, and `a_close_takes_effect_behind_large_reads_whose_client_has_left`.
