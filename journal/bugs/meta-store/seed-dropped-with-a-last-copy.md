# A member dropped a seed that had a write's last copy

Found by the customer's list, from reading.

## How it showed
A refounding is cut short when only n5 has installed its seed. The other four disks go back, and the store is resumed without n5. When n5 returned it emptied itself in silence.
With any other log it would have stopped, kept its file, and said that there are two histories.

## Cause
Installing a seed erased the member's commit point. And it dropped the seed at the leader's first entry, before it had seen anything of the leader's past.

## Fix
The commit point outlasts a seed of the same history. A member with only a seed answers such a leader with a conflict, so that the leader sends its snapshot.
It compares [that snapshot's refoundings](../../../log/meta/src/refounding/past.rs) with its commit point, as every member does. Then it stops, or drops the seed.

## Cost
The snapshot is sent twice to a member that drops its seed. No message or file has a new form.

## What cannot be mended
An entry that the member never knew to be committed looks exactly like that of a leader which died before it had a majority. An alarm for it would follow ordinary failovers.

## Test
`a_member_drops_its_seed_only_if_the_leader_has_its_committed_writes`.
