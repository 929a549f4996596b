# The control thread read rows after a skip

## How it showed
The promises' check, in the logs of its part `skips`: "the control thread must not read rows". It was so at e51ed8b too (promise F24).

## Cause
When a shard's list of skipped entries changes, the player checks that its store has obeyed the earlier ones. It did so on the control
thread, so a slow disk would have held up heartbeats and seals.

## Fix
The check runs on a thread that may wait for the disk.

## Tests
`a_second_skip_reads_no_row_on_the_control_thread`, which was seen to fail without the fix.

## Cost
None.
