# C7: fencing locks filled the disks for good

## How it showed
`fences_fill_disks_for_good`: writes that changed nothing, each under a lock with a new, long name, filled the disks past the room
that is kept for the namespace and kv. No delete gave it back, and neither did dropping the table.

## Cause
Such a write counts as cleanup, which full disks never refuse. But the fencing layer stored a row for its lock, and kept that for ever.

## Fix
- A new lock is new data. An entry that was proposed while new data is refused takes none.
- The locks of a dropped table are deleted, in steps that the shard's leader proposes. It goes by the shard's list of dropped datasets,
  and not by the drop itself. So it also deletes what e51ed8b left, and it does so while the layer is switched off.
- A late write to a dropped table stores no lock.

## Tests
Both were seen to fail before the fix.
- `full_disks_take_no_new_lock_and_still_take_cleanup_under_a_known_one`
- `the_locks_of_a_dataset_go_with_it_also_if_an_old_build_dropped_it_and_the_layer_is_off`

We also had e51ed8b fill three disks with the script's flood, and started the new build on them. At first the sweep ran at full speed,
and in four runs of seven a replica was still out when we last looked. A deletion is as large as its lock, and left the store no room to compact. Now it pauses while a
disk is short, and [a second bug](reclaim-holds-store.md) is mended. Every run since came back with its data, in 20 to 45 s
once the table was dropped. On disks that full a replica may still run out of space for a moment, and start over by itself.

## Cost
It all begins with the second format. On full disks, a delete under a lock that is new to its shard is refused. Without the lock,
or under a known one, it goes on. A stack with fencing now needs the reclaim service, which the standard one has.

The locks of a table that stands are still never deleted, since that would let an old holder write. They can use up the room for
tables, as rows can, and only dropping the table gives that back.

## Attacked
- Run, and mended: a lock that an outside database names with a number could begin with a dropped dataset's ID. Its token was swept away and
  never checked again, so **an earlier holder could write**. Now every write under such a lock is refused, in words that say why.
  `a_lock_whose_name_is_a_dropped_datasets_lets_no_earlier_holder_in` was seen to fail. A table's locks were never affected.
- Run, and mended: [answers filled the reserve](answers-fill-disks.md) as locks had.
- Read, by a third reviewer: that refusal. A split's child inherits the list of dropped datasets with the swept locks, the list has only IDs that
  were dropped, and no client's command is empty, as a step of the sweep is. Nothing was found.

## A delete under a new lock
That cost was a bug of its own, on the customer's list: a client that took a lock in order to make room could not delete.

From format 6 a shard takes 64 KiB of new locks while its disks are full. The count begins anew with the first new lock that finds room. A tester showed that this may never come (`next_full_spell_refuses_first_lock`), so a replica that sees the room return also logs an empty fence. It is kept in the row of the empty name, since any other key may be a lock's.
A flood of locks can still use that up, and then deletes under new locks are refused as before. Some bound must stay, since a lock is kept for as long as its table.

To let in only a delete that frees more than its lock takes was weighed, and not built. A delete does not read its row, and one that is repeated frees nothing.

The test is `full_disks_take_a_delete_under_a_lock_that_is_new_to_the_shard`, with [another scene](../../replaced-checks/delete-under-a-new-lock.md).
