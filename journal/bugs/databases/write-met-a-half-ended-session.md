# A write met the nodes of a session that had ended

Found by the customer's list. [The first fix](half-ended-session.md) mended only reads.

## How it showed
A client heard that the first of a session's 5,000 nodes was deleted, and created the last one. That failed with `NodeExists`.

## Cause
The nodes go in steps, and writes were applied between those.

## Fix
From format 7, apply defers a write that names such a node, or that changes or deletes a node above one. The write changes nothing and keeps its number, so its connection's later writes cannot pass it.
The frontend sends it again once that session has no node left. A flag in the totals spares other writes any look-up while no session is ending.

## Options not taken
- *Wait in the frontend alone.* The end can enter the log between the check and the write.
- *Delete the node that the write meets.* A parent's `Stat` and `NotEmpty` depend on any number of them, and a rejection would take the deletion back.
- *Retry as for nearly full disks.* A client gets ten such turns a second, so a thousand heirs would take minutes.

## Cost
Such a write waits for the whole end, as it would in ZooKeeper, and takes a second commit. So does a multi of over 1,400 steps or so that then changes any node with children.

## A close behind such a write
An independent tester (a model) found `zk_close_behind_deferred_write_is_dropped`, which was new with this fix. A client sends a write and its close, and then no ping.
If the write waited for longer than the session's timeout, both failed as expired. At first that stayed, since renewing the session would let a dead client keep its locks past its timeout.

But in ZooKeeper an expiry is queued behind the session's earlier writes, so the locks last as long there. Now the replica renews a session while its first write is deferred and its close has come.
That ends with the other session's last step, or when the connection does. A write that waits for room on the disks renews nothing, since that wait has no end.

## Tests
`a_write_meets_no_node_of_a_session_that_has_ended`, which was expected to fail, and `a_write_that_waits_for_a_sessions_end_sees_all_of_it_and_keeps_its_place`.
