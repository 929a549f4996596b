# The promises at 19faeba8

*2027-01-09.* An independent tester (a model) added faults to [an earlier one's](promises-at-e48733ea.md) load and checker.
[The list](../../testing/PROMISES.md) has each verdict: 78 held, 30 were broken, and 105 were not judged.

There were 20 runs on one to ten nodes, with 1,133 faults, 261,232 acknowledged writes, and 1.55 million reads and events. They had damaged files, full disks, power cuts, wrong clocks, `resume`, growth and mixed builds.
The load was under 200 writes a second, and had no TLS. The record showed no breach. The checker did catch 81 reads that were stale on purpose.

Most of the broken promises are known bugs, whose scripts it ran again. R1, F7, F16 and L1 fell to [abandoned commands](../bugs/cluster/abandoned-commands-undid-later-ones.md), and F3 and I1 to a relay that restarted.
