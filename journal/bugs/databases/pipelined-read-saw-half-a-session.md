# A pipelined read saw half of an ended session

Found by an independent tester (a model).

## How it showed
A write and an `exists` were sent together. The node had 3,884 of an ended session's 5,000 children.

## Cause
A parked read takes effect just after the write before it. That may be between two steps of [an end](half-ended-session.md) that began after it was parked.

## Fix
A parked read cannot wait for the last step, since the writes after it have gone ahead. So a read is not parked if its node has children, or is another session's.
If the node becomes such a one while the read is parked, and a large session also ends in that time, the connection is closed. The client keeps its session.

## Cost
A pipelined read of such a node holds back the requests after it, until the writes before it are answered.

## Tests
`zk_pipelined_read_sees_half_ended`, and `a_read_behind_a_write_sees_no_half_of_a_session_that_came_and_went_meanwhile`.
