# An unfinished instance hung a drain

Found by the customer's list: `unfinished_instance_hangs_drain`.

## How it showed
After an `instance restore` was cut short, `node drain` never ended, and status advised to wait.

## Cause
The controller moved the shard like any other, and waited for copies of a store that nobody had.

## Fix
The controller moves no shard that is not open. A drain of one of its nodes is refused at once, and says to repeat the command or drop the instance.

## Option not taken
The controller could drop the instance, but cannot tell a restore that was cut short from a long one.

## Left
`stratum layer` still fails on such a shard until it is dropped.

## Tests
The script.
