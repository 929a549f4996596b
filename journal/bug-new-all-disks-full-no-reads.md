# With every disk filled from outside, reads are refused too (open)

## How it showed
`testing/defects/all_disks_full_no_reads.py`. With two disks filled, reads go on. With all five, none is served until there is room. No answer is wrong.

## Cause
A read needs a majority of the log servers to confirm the tail. One whose write has failed [vouches for nothing](healing-after-a-failed-write.md), since what its files hold
is unknown. And the writes that were under way are on some disks and not on others. Only a seal settles them, and a seal must be written.

## Why it is left
No fix was tried. Reads would need a new rule for the barrier, under which servers that cannot write agree on what was acknowledged, and replicas that go on serving
from a store which cannot be flushed. That is a change to the quorums, which must be modelled first, for a state in which no majority of the nodes works.
Stratum's own writes never lead there, since they stop at the [reserve](disk-budget.md).
