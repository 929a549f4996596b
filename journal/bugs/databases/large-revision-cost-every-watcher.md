# A large lease's end cancelled or delayed watchers of other keys

Found by an independent tester (a model): `etcd_lease_end_cancels_other_watches` and `etcd_lease_end_stalls_other_watchers`.

## How it showed
After a lease of 66,000 long keys ended, watches with few or none of them were cancelled as compacted. After one of 100,000 short keys, 500 watchers of another prefix were 35 s late.

## Cause
[The fix that made a lease's end one revision](half-ended-lease.md) made such revisions ordinary. A watcher of a range with many keys read all of a revision's changes, again at each doubling of its page, and all counted against its limit.

## Fix
A node reads a revision of over 1,024 changes once, on a thread for long reads, and keeps the order of its keys in memory. A watcher finds its own part by binary search. One that wants no deletions passes over a revision that has nothing else.

## Options not taken
- *Going on from where the last page stopped.* It mends the cancellation, but each watcher still reads everything.
- *Binary search with no index.* A key that is written during the deletion is recorded out of turn.
- *Reading the past versions of the watcher's range.* A busy range has more of those than the revision has changes.

## What went wrong
The first try read the revision in one read. With long keys that was over what a read may keep, so it was refused each time, and the watchers waited for ever. It is now read in parts.

## Cost
Four bytes for each change of the last eight such revisions that were watched. A lone watcher of all the keys waits for one more reading. No format changed.

## Tests
The two scripts. `a_watcher_of_a_part_gets_exactly_that_though_keys_were_recorded_out_of_turn` guards the search.
