# A recursive watch's cold reads hold up a node's other ZooKeeper clients

Found by the customer's list, as a suspicion.

## How it shows
A node has restarted, and each read of its disk takes 50 ms. A client writes a node 119 levels below a recursive watch. Another's read of a node in memory waits 5.9 s. With no watch it does not wait.

## Cause
[The hub reads the ACLs above a changed node](../security/live-recursive-watch-named-hidden-nodes.md) under its lock, which every read needs.

## Options
- *Read them during apply.* Every fresh read waits for apply too.
- *Give up at a cold row, or after some time.* The watcher is then disconnected, though it keeps up. A limit for each batch also leaves a run of batches unbounded.
- *Let each watcher read them, off the lock.* That ends the wait, but a crowd repeats the reads. To share the ACLs takes memory that no client is charged for.

- *Read them all at once, on many threads.* The wait falls to a few reads of the disk, but it is still everybody's, and under the lock.

## Fix
The hub [posts the notice at once, and the ACLs follow](../../../databases/namespace/src/frontend/hub/unread.rs). From a batch's first cold row on, it notes what it would have looked up, and one task does that aside on the batch's view.
The stream does not wait either: a gateway gets the notice, and later a record with the ACLs. Only a connection whose recursive watch has that notice holds back its later notices and replies. A gateway's connection could already keep replies, for a change of replica.

A tester (a model) found that a watcher was disconnected if its replica failed during that read. Now a new stream's opening names the notices that still lack their ACLs, and the next replica looks those up in its history. That is `the_next_replica_reads_the_ancestors_that_a_dead_one_was_still_reading`, and in the long suite `zk_cold_watcher_dropped_by_failover`.
With `STOP=1` that script failed once in ten runs, on a crowded machine, and the cause was not traced. It waits 30 s, and each further move begins the 6 s of reading again, which may be why.

## What is left
- A client that connected before format 8 was final is served by the replica itself, and cannot hold replies back. While a replica has one, its hub reads as before.
- The watcher is disconnected, and its watches are then compared with the tree, in four cases: its replica fails and the next has forgotten that change, over 4,096 batches wait for the disk, the cold ACLs are over 4 KB, or it removes a watch at that instant.

## Tests
`a_recursive_watch_waits_for_cold_ancestors_and_is_told_just_what_it_may_be_in_order`, and in the long suite `zk_cold_ancestors_delay_others`, which judges by time.
That one's first version passed with the bug, until it wrote enough to flush the write buffers. It now also goes on until the watcher has been told.
