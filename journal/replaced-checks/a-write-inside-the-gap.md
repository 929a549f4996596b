# `NoNeedlessLoss` owed a write that was never committed

Seed 455 of `disasters` failed at e739189d, for write 365. A paused node was left out of a recovery, which ended the log at that node's position 202 and added its gap.
The node woke 24 s later, and played three of its own records, at 202 to 204, before it took a snapshot. They lie inside the gap, and none was acknowledged.

At the next loss of a disk, the check counted each write that any replica had applied since the last one. It took every store past 204 for having this one, so it owed a write that no history had.

It now leaves out a write that is unacknowledged, and was only ever applied at a position which its shard had already passed. Every acknowledged write is owed as before.
With only that change, the seed passes, and logs the three writes. Nobody else has checked this yet.
