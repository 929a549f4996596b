# Thirty rows that a scene of `recover` missed

*2027-01-08.* `recover_finds_the_unflushed_rows_of_shards_that_no_map_knows_of` failed at seed 1, on a build between c3643413 and 3881417a: `p16` had none of its 30 rows.
**The scene is wrong, and `recover` lost nothing that it could have found.**

The scene makes 24 writes of 30 rows each. At the last answer it kills every node, cuts all power, and wipes n1 to n3. Balancing had moved s2 to n1, n2, n3, n6 and n7.
The logs do not show who had a record, so the failing program was replayed in gdb, with breakpoints at `SegmentCopy::write` and at the simulated disk's writes and syncs.
Times are in ms before the kill.

| writes of s2 | synced on n1, n2 and n3 | received by n6 and n7 | synced on n6 and n7 |
| --- | --- | --- | --- |
| `p9`, `p10` | earlier | 20 | 14 |
| `p16`, `p17` | 15, 13 | 10 | never |
| `p21` | 4 | 3.5 | never |
| `p22`, `p23` | 1.9, 0.3 | never | never |

So five writes were destroyed, and the check stopped at the first. All before `p16` were found. n6 and n7 had three of the five in memory, and had not yet written them to a file:
a server outside the quorum waits up to 15 ms, after up to 10 ms for the news. Their processes died with all the others. No process, and no disk that held those writes, outlived the fault.

The first guess was that only n1 to n3 ever had the rows. That is true of just the last two writes. A second guess, that 30 rows were too many for so short a window, took rows for writes.

## What is wrong in the scene
It moves s1 off the members, and takes for granted that s2 stays on n6 to n10, where it was founded. Nothing holds it there. Once s2 has a majority on the disks to be wiped, the scene demands more than is promised.
It has passed since, and is unchanged, so another change to balancing may bring this back. It should keep every shard off n1 to n3, and assert so before it writes.
A pause before the kill would be weaker, since the rows must be in the logs alone.

## The later failure at `p17`
Seed 0 [failed alike at 91d6ee70](../replaced-checks/recoveries-by-chance.md), and that run was not replayed. With the pins taken out again, today's build passes 48 seeds of 48.
In nine of them, seeds 0 and 1 among them, a shard has three servers on the disks to be wiped. `p17` is one of that shard's writes above. So both failures came from seeds that can set
the impossible scene. That is evidence for one cause, and no proof.
