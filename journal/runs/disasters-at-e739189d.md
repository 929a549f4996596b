# 2,000 disasters at e739189d

The last 2,000 seeds [had three failures](../bugs/recovery/former-replica-dropped-the-last-entries.md#what-the-next-2000-seeds-found), and were not run again after those were mended.

`stratum-sim disasters --count 2000 --threads 3` ran seeds 0 to 1999: 236,783 s of virtual time, in 53 minutes on a busy machine. All passed but seed 455,
which was [a fault of the check](../replaced-checks/a-write-inside-the-gap.md). The later fixes of trims, forks and moves have had no such run.

[The missing rows at `p17`](../searches/thirty-missing-rows.md#the-later-failure-at-p17) have still not been replayed on the build that showed them.
