# An idle note of a lost history joined a backup to it

## How it showed
In the attack on [the copied notes](bug-new-backup-hole-after-a-move.md). A shard went back further than is tolerated, and its new history was trimmed at exactly the archive's end before the backup
looked. One replica's folder still had the lost history's note, the leader believed it, and a restore gave rows of the lost history where those of the new one should be.

## Cause
A note has a position and a time, and nothing that names its history. Nothing deleted it. And a leader believed its own store likewise, though that may be the lost history's if it was down throughout.

## Fix
No message and no file changed.
- **A note is always true of the store beside it.** It is deleted, durably, before the replica plays on from a store that is behind it, and before a snapshot replaces the store. After a snapshot it is copied anew.
- **A store is believed only if it is the shard's.** Before a replica offers its note, or a leader goes by its own note or store, it catches up, and most replicas must have its rolling digest and no later one in the last 32 positions.
  That uses the checksum layer's own question. So no note of a lost history is copied either, and none outlasts the folder that had it.
- In doubt the leader starts anew, after a hole.

## Tests
`a_note_of_a_lost_history_does_not_join_a_backup_to_it` was expected to fail, and passes. `a_replica_that_was_down_throughout_does_not_join_a_backup_to_the_history_that_it_has`,
`a_note_of_a_lost_history_does_not_outlast_its_store` and `a_newcomer_copies_no_note_of_a_lost_history` fail without the fix. The tests of the holes that notes mended pass as they were.

## Cost
A barrier and a few small requests for each note that is offered, and when an idle shard gets a new leader. That leader waits up to a minute for most replicas to play, and otherwise leaves a hole.

## What is left
Three cases of the same coincidence still join, since nothing there tells the histories apart.
- **e51ed8b shipped last.** It trims to the archive's very end and keeps no note, so an upgraded leader that has been written to can only believe the archive or leave a hole in every such upgrade.
  It now believes it only if its store is past that position; at that position the store's time decides. `a_backup_that_the_first_release_shipped_last_is_not_joined_to_another_history` is expected to fail.
- **The checksum layer is off**, and a replica that was down throughout returns with its store. Nothing compares stores then, so that replica serves the lost rows too.
- **0554a2cf** runs on the node that has the note, or did when its store went back. It neither deletes nor confirms a note.

## Attacked
By a helper who wrote none of it. It found [one new hole](bug-new-backup-hole-after-a-restore.md), which is mended.
- **Run on real processes, with an idle shard, and no hole:** a restart of all, also into load; two of five down; a split's child; after `recover`; the checksum layer off, or just switched on; a move to five other nodes while the
  archive was away; a flood of writes as the leader looked; rolling upgrades from e51ed8b and from 0554a2cf, and back to 0554a2cf, with either build as leader. Each moment that `backup wait` printed in those upgrades was restored rightly by this build and by 0554a2cf.
- **A cost, measured.** With two of a shard's three replicas down, its backup stood still for a minute, until they had been replaced; 0554a2cf went on in seconds. There was no hole in three runs, but a slower repair leaves one.
- **Run:** two nodes started on full disks, once with rubbish in their notes. They served once there was room, and no store was condemned. The tests of `replica/layers/tests/backup.rs` also pass with the checksum layer in every stack.
- **Only read:** a note that cannot be deleted halts the replica as any failed write does, until the disk works. No rewind runs on the control thread. The former expected failure changed in nothing but its mark.
