# A member of a lost history ended its node, or served that history

## How it showed
A panic of openraft was seen in passing, and then brought about in the simulation. Four members went back as their machines rebooted, which is more than is tolerated, and went on. The fifth returned with a snapshot from after their copies.
In 14 of 45 such runs Raft panicked, at an assertion or an `unwrap` that release builds have too. A panic aborts the node, with all its shards. In one more the member became healthy, and its watches showed the lost registers and lacked the new.

## Cause
Raft takes for granted that a leader has every committed entry. So a follower does not compare an entry below its own commit, and acknowledges it unseen.

## Fix
In one log, the IDs of entries are in the order of their indexes. The [gate](../log/meta/src/member/gate.rs) holds each ID that a leader sends against the entry that the member last applied, unless that leader is deposed.
If they are out of order, the member stops, and `/healthz` says what to do. The node goes on, as a client of the others. Its file is kept, since it may be the only record of acknowledged changes.
This never happens within what is tolerated, and no message or rule has changed.

## Tests
`a_member_of_a_lost_history_stops_and_says_so` panicked without the fix. With it none of those 45 runs did, and every node's watches agreed.

## Cost
A few comparisons for each request. Such a member needs an operator, even where the leader's log would in the end have replaced its own.

## What is left
All of this is past the limit on rollbacks, so no promise holds.
- A member with no snapshot of the lost history, or one that the leader's snapshot has passed, takes the leader's history in silence.
- By reading, two histories in which the same member led in the same term have the same IDs, and cannot be told apart.
