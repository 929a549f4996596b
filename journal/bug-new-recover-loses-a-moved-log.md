# `recover` left out the entries of a log whose move no node had saved

## How it showed
Two members missed a move, and no node had a saved map. After `recover` a bare log ended at the move, or had only a hole, though five running
nodes held all of it. A shard of databases lost what its stores had not flushed.

## Cause
The rebuilt chain ended before the move, and log files do not say at which position a segment begins.

## Fix
A server that joins a log copies the earlier segments up to their very ends, so its files show those. Before the MetaStore is rebuilt,
`recover` asks every node what it holds, and extends the chain for as long as such copies give each end. The log of a child that the map had
lost is found in the same way.

Nobody copies a segment that a plain seal ended (`recover_log_sealed_after_move`). Its servers know only that it ended between their commit point and
their tail. But a writer appends again whatever a seal cut off, in order and before anything else. So `recover` reads the records in doubt, and each
writer's first in the later segments: a higher number shows that the record got in, and the same or a lower one that it did not.

Those records may be trimmed, or their writer may never have written again. But each server keeps the next segment's *fingerprint* for good, as those of e51ed8b do.
That is a hash of where the segment begins, its servers, its sequencer and their boots. So `recover` tries each end that is possible, with each choice of the boots that
the map names or that a server's disk named at its last start, until it has that hash. And a segment with no record was empty if enough of its servers still have its fingerprint, and it is
known not to have been on etcd. Enough is what a seal needs, here and wherever tails show an end: a majority, and one more for each rollback tolerated, unless the servers
are proven intact since the map's last segment.

## What is left
A fingerprint tells nothing if one of those boots is forgotten: the server restarted after the last seal that any map has, its machine has lost its memory since, and
it has started twice after that. The first such start writes over the old boots, and has them only in its memory.
Nor if that server is lost, or the log moved and one of its new servers is. With a forgotten boot no fix is possible that is always right, since two histories leave the same disks:

1. A segment's last record is "add 1". It was committed just before the seal. The stores flushed there, and the log was trimmed there. The next segment begins with
   another "add 1" of the same millisecond, which no store has flushed.
2. The seal just cut the first record off, and its writer died. The stores flushed after the second, at the same position and with the same rows, and the log was trimmed up to it.

The servers' tails and commit points are the same in both. The start of the next segment differs by one, but a boot has 64 random bits and a fingerprint 32, so either start
fits that fingerprint with some boot. The first history needs the second record applied, and the other needs it left out. That shows only that no fix is right for every pair. **Two
things are left to try**, and neither was:
- Keep the unproven boots in the manifest. That changes its format, and cannot help a folder that e51ed8b has started on since.
- Compare each store's time with those of the next segment's records, which would tell many other pairs apart. It needs every layer's header read outside the stack.

Where nothing tells:
- A bare log goes on from the likeliest end, which is what a majority holds. Its positions would be given out again otherwise, so that is no worse.
- A shard of databases stops at that end, since a store that is further on would skip entries or apply them twice. It loses what no store had flushed.

Either way the command says so. `recover_finds_the_unflushed_rows_after_two_reboots_and_a_trimmed_seal_that_no_map_knows_of` shows the loss, and is expected to fail.

### Three of five
If only three servers are left and one has rebooted, their tails do not show the end either. Where no fingerprint tells, a shard then loses its later unflushed writes, even if no disk
went back. `recover_takes_a_segments_end_from_three_servers_that_have_rebooted` shows that, and is expected to fail. A reboot leaves the same disk as a rollback, so to believe
the three would now and then drop an entry from the middle of the log, and leave a state that the shard never had. A loss from the end, which is told of and whose records stay on
the disks, was judged the lesser harm, though it takes one fault fewer. e51ed8b lost the same writes, as [above](#how-it-showed).

## Tests
`recover_finds_the_entries_of_a_log_that_moved_unknown_to_any_map` and `recover_finds_the_unflushed_rows_of_shards_that_no_map_knows_of` failed
without the fix on each of four seeds, and pass on 32. The bare log's case on real processes failed before, and passes.
`recover_finds_the_entries_of_a_log_that_was_sealed_unknown_to_any_map` and `recover_finds_the_unflushed_rows_of_a_shard_that_was_sealed_unknown_to_any_map`
failed on each of four seeds before writers' numbers were read. `recover_says_where_it_had_to_guess_a_position` holds the warning. It now restarts a server before the seal, and all twice after it, since `recover` need no longer guess otherwise.

`recover_finds_the_unflushed_rows_after_a_trimmed_seal_that_no_map_knows_of` was expected to fail until fingerprints were tried. `recover_places_a_segment_by_the_boots_that_its_servers_remember`
and `recover_is_sure_of_a_segment_that_stayed_empty` each failed on four seeds without their parts of the fix. All three pass on 24.
`recover_finds_the_unflushed_rows_after_a_restart_and_a_trimmed_seal_that_no_map_knows_of` was expected to fail until a start kept the boots that it could not prove intact.
On ten real processes, from folders of e51ed8b and with the machine's memory lost, 92 of 96 acknowledged writes were gone before, and none is now.

## Cost
Two new requests between nodes, sent only by `recover`. A node of e51ed8b fails them, and so its segments are not found.
A fingerprint may be matched by accident: with five known boots that is one chance in 27 million for each end that is tried, and it is never over one in 16,000 for a search.
`POST /v1/recover` has a new field, `caveats`.

## Attacked
Run, and mended: **the log had not moved at all, and the members had only missed a seal.** The chain was extended only after a move, so all that
followed the seal was lost. The even seeds of the bare log's new test show it.

Run, and mended: **one disk that went back made `recover` sure of a wrong end.** An entry was on three disks, of which two were lost and one put back. The three that were
left agreed that the segment was empty, or shorter. So all later entries moved down, and nothing was said. `recover_does_not_take_a_segment_for_empty_on_a_disk_that_went_back`
and `recover_does_not_take_a_segments_end_from_a_disk_that_went_back` failed on each of four seeds. The cost: with just three of five left, the end is now in doubt unless a
fingerprint shows it, or a writer shows that a record was cut off.

Run by another helper against that fix, and half mended: **it lost writes where no disk had gone back.** A server restarted, the members missed the seal that took it back, and it and another
lost their disks. The three that were left agreed, as had been enough before, but the shard stopped there, and said so. A seal asks no extra witness of servers that are proven intact, and now
`recover` does not either. `recover_takes_a_segments_end_from_three_servers_that_are_intact` failed on each of four seeds with the extra witness always asked for. After a reboot
[the loss is left](#three-of-five): with no extra witness, as before that fix, the same four seeds placed the segment. The same scene with the ended segment trimmed is in doubt by either rule.
No other helper has attacked this last change.

Only read, by that helper, and held: the boots that a disk named. They only add guesses, within the same limit, and no seal takes them for a proof. And the change to
`recover_says_where_it_had_to_guess_a_position` is as strict: its assertions and seeds are the same, and it only adds the faults without which nothing is guessed any more.
Its old scene is still run on a shard, where all rows and no warning are demanded, as `recover_finds_the_unflushed_rows_after_a_trimmed_seal_that_no_map_knows_of`.

Run, and a limit: a seal cut off all of a log's first segment, which was therefore dropped like a trimmed one. The guess was one entry too long, on 2 seeds of 8.

Run, and held: `recover_ends_after_any_changes` makes random moves, splits, seals and writes that the members miss, cuts the power in their midst,
mostly loses the saved maps, wipes up to two more disks, and half of the time cuts the first `recover` short. On 200 seeds it always ended, with every
flushed row. So the one hang that the list of defects tells of did not show again. It may have been [the wait for a leaver](bug-d13-recover-waits-for-leaver.md).

Run on real processes, and held: 15 nodes of e51ed8b, a move and a seal that two members missed, three members' disks lost, and then the upgrade. `recover` found
every entry at its position, and a table's unflushed row.
