# An unfinished instance made `stratum layer` fail

Found by the customer's list: `unfinished_instance_hangs_drain`.

## Cause
The command switched every shard that runs a stack, and one whose restore was cut short has no store.

## Fix
It passes over shards that are not open. An instance's maker already gives it the cluster's switches. It now does so again after opening it, if they have changed meanwhile.

## Tests
The script, which now demands that the switch succeeds.
