# Overlapping ends of large sessions starved a read

Found by an independent tester (a model).

## How it showed
Sixteen workers kept making and closing sessions of thousands of nodes. A listing of the root waited for a minute, and lost its connection.

## Cause
[A read waits](half-ended-session.md) for a moment with no half-ended session below it. Jobs get a third of the player's time, so clients could make nodes faster than those were deleted.

## Fix
Back pressure. While any session is ending, a connection that has made 500 ephemeral nodes more than it has deleted waits to make another. A long path counts as several. So the ends run out.

## Options not taken
- *Work out the answer.* A parent's last `pzxid` is not known yet, and the read's watch would fire for deletions that it had shown.
- *One end at a time.* A huge session would delay the release of others' locks.
- *Wait only for direct children.* That mends a listing of the root, but not one of the workers' folder.
- *Count the session's nodes in apply.* That scan passes a tombstone for each lock that it ever took.

## Cost
The count is the connection's. It is too high if others delete its nodes, and begins anew at a reconnect. So a client that reconnects for each batch, or whose few nodes have very long ACLs, is not held back, and could still starve a read or a deferred write.

## Tests
`zk_session_ends_starve_reads`. On a busy machine the listing now waited 2.0 s at most, and the slowest close took 2.6 s.
