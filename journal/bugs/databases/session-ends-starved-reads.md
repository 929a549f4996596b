# Overlapping ends of large sessions starved a read

Found by an independent tester (a model).

## How it showed
Sixteen workers kept making and closing sessions of thousands of nodes. A listing of the root waited for a minute, and lost its connection.

## Cause
[A read waits](half-ended-session.md) for a moment with no half-ended session below it. Jobs get a third of the player's time, so clients could make nodes faster than those were deleted.

## Fix
Back pressure. While any session is ending, a connection may propose 500 more ephemeral creates than deletes, and then waits. A long path counts as several. So no session grows large, and the ends run out.

## The fix that failed
The first one counted all that a connection had made, as the answers came. An independent tester broke it with `zk_session_ends_starve_writes`. Workers that made their nodes in one multi passed, so deferred writes starved.
And it stopped a bystander who had long owned 600 nodes.

## Options not taken
- *Work out the answer.* A parent's last `pzxid` is not known yet, and the read's watch would fire for deletions that it had shown.
- *One end at a time.* A huge session would delay the release of others' locks.
- *Wait only for direct children.* That mends a listing of the root, but not one of the workers' folder.
- *Count the session's nodes in apply.* That scan passes a tombstone for each lock that it ever took.

## Cost
A client that registers thousands of nodes waits out a large end anywhere in the namespace. The tester's end of 500,000 nodes took 23 s.
The count begins anew at a reconnect. So clients that reconnect for each 500 nodes, or whose few nodes have very long ACLs, are not held back, and could still starve a read or a deferred write.

## Tests
`zk_session_ends_starve_reads` and `zk_session_ends_starve_writes`.
