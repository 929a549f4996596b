# A recursive watch's cold reads hold up a node's other ZooKeeper clients

Found by the customer's list, as a suspicion. **It is open.**

## How it shows
A node has restarted, and each read of its disk takes 50 ms. A client writes a node 119 levels below a recursive watch. Another's read of a node in memory waits 5.9 s. With no watch it does not wait.

## Cause
[The hub reads the ACLs above a changed node](../security/live-recursive-watch-named-hidden-nodes.md) under its lock, which every read needs.

## Options
None was built.
- *Read them during apply.* Every fresh read waits for apply too.
- *Give up at a cold row, or after some time.* The watcher is then disconnected, though it keeps up. A limit for each batch also leaves a run of batches unbounded.
- *Let each watcher read them, off the lock.* That ends the wait, but a crowd repeats the reads. To share the ACLs takes memory that no client is charged for.

The last is the way. A reply must follow the events before it, and is written without waiting today, so a connection would also have to hold its output back.

## Tests
`zk_cold_ancestors_delay_others` is expected to fail. Its first version passed, until it wrote enough to flush the write buffers.
