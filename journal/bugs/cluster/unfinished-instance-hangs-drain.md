# An unfinished instance hung a drain

Found by the customer's list: `unfinished_instance_hangs_drain`.

## How it showed
After an `instance restore` was cut short, `node drain` never ended, and status advised to wait.

## Cause
The controller moved the shard like any other, and waited for copies of a store that nobody had.

## Fix
A drain of one of its nodes is refused at once, and says to repeat the command or drop the instance.

## Option not taken
The controller could drop the instance, but cannot tell a restore that was cut short from a long one.

## A fix that failed
At first the controller also left such shards alone. The simulation of instances then hung in `shard replicas`, on one whose creation was cut short, and which can be moved.

## Left
Until a shard with no store is dropped, `stratum layer` fails on it, and by reading its repair never ends.

## Tests
The script.
