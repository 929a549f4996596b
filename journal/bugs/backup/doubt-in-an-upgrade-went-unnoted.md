# A restore had a later write, made in doubt during an upgrade

Found by an independent tester (a model): `upgrade_in_doubt_restores_later_write`. It came with format 5's fixes.

## How it showed
Two of five nodes were down in an upgrade, and a third's clock was slow. `--at` restored an overwrite that was sent 11 s after its moment.

## Cause
Before format 5 no entry can say that its time is in doubt. Only commands that start a life were refused then. Others got the earliest time, and the backup noted nothing.

## Fix
One rule for all commands: if the bounds are over a second apart, and the log cannot say so, the command is refused.

## Options not taken
- *Refuse only while a backup runs.* A node that was paused does not know whether one does.
- *Note the doubt in memory, and log it once format 5 begins.* An upgrade restarts every node.

## Cost
In an upgrade from before format 5, with servers down and a wrong clock among the rest, a shard takes no writes. Correct the clock, or bring a server back.
`writes_are_taken_in_doubt_during_an_upgrade` is expected to fail. Earlier releases read one time from an entry, and no one time is safe for both ends of a life.

## Tests
The script, which needs an earlier release and now accepts a refusal, and `no_command_is_backdated_before_the_log_can_tell_of_doubt`.
