# A missing ZooKeeper log went unnoticed

Found by the customer's list: `import_misses_a_lost_log`.

## How it showed
Without the log of the second of three epochs, the import succeeded, and lacked that epoch's nodes.

## Cause
Zxids do not show where an epoch ended, so any epoch's first could follow anything. Gaps were sought only at a file's start, and a missing last log not at all.

## Fix
Every zxid must follow the last, and the replay must pass the zxid of each later snapshot. Across epochs, the tree must have the digest that ZooKeeper logged.
A lone server whose snapshot is nearer to its last log's end than to its start needs `--last-zxid`.

## What went wrong
That last rule first asked only whether any record followed the snapshot. Under load the log before has some, since a snapshot is named for what was applied.

## What files cannot show
A copy that lacks the last snapshot and the last log is a whole folder of an earlier time. Only `--last-zxid` shows that.
Before 3.6 there is no digest, so an epoch whose log and snapshot are both missing looks like one with no writes.

## Tests
The script, and `stratum/src/commands/import/zookeeper/tests.rs`, which also cuts and damages real files at every byte.
The script now gives `--last-zxid`, since any ensemble's folder is refused without it, and it would pass for that reason.
