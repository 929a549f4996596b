# `recover` failed if no member of the MetaStore had its disk

Found by the customer's list.

## How it showed
Six disks of seven are wiped. The seventh has the stores and a saved map, but its node is no member. `recover` said that no member could reach a leader.

## Cause
A rebuilding begins from the best log, which names the members. With no log it did not even take the MetaStore for down.

## Fix
If every member answers and is empty, and some node has registers, the survey [presumes an empty log](../../../log/meta/src/recovery_survey/no_log.rs). The rest is the usual rebuilding.
The members are those that the node last heard of, or else its first seeds. That is a guess, and the real members might be at work behind a partition.
So in this case every node of the saved map must answer, if only empty.

## Cost
No saved map has the hash of the founding request. By reading, a member that returns with an old disk after all is taken for one of another store, and must be emptied.

## Test
`recover_ends_though_no_members_disk_is_left`.

## Attacked
[It waited for a seed that was drained](recover-awaited-a-drained-seed.md).
