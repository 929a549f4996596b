# `recover` never ended beside a store that had no files yet

## How it showed
Seed 27 of `disasters`, at 96c32fd4. Four attempts in a row got no further than "no running replica of s4 has a store, so n7 keeps its rows from before the split". No row was lost.

s4 descends from s1 and had lost all its disks. n7 was emptied too, and was a replica of s1 alone in that line. It played s1's log from its start, and rightly waited at the first fork.

## Cause
`recover` gives a lost shard a replica beside each surveyed store that has its rows. The survey asked only about the stores that the disk lists.
n7 had flushed nothing, and a simulated store has no file until its first flush. So no attempt heard of it.

RocksDB makes a store's folder as it opens, so a real node lists it. But `Stores::list` does not promise that, and the code that discards stores already allows for it.

## Fix
A node also reports the store of each running replica that has played something.

## Options not taken
- *List the open stores in the simulator.* The survey would still rest on something that the interface does not promise.

## What is left
A replica that is still empty at the survey may come to such a fork just after it. That attempt then fails after a minute, with the same words, and the next one surveys the store.
With the fix, seed 27 seems to show this: n7 waits through the first attempt, and passes the fork in the second.

## Tests
`recover_takes_a_lost_childs_rows_from_a_store_that_has_no_files_yet`. There the parent serves. Without the fix `recover` succeeds, and the child lacks rows that the unlisted store has.
