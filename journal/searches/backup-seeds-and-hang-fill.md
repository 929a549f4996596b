# Rare failures of the backups' simulation and of `hang-fill`

The failures were on c6f276d1.

## The hole of 6 s
`stratum-sim backups --seed 310001530` found it at 19faeba8. That seed now passes, which shows nothing, since any change moves a seed's schedule.
The 5,000 seeds from 310001000 found no hole. **It was not traced.**

## Seed 310001815
It fails the check `Latest`, and the backup is not at fault. After a recovery, two nodes start on empty disks. The MetaStore's leader loses power 0.1 s later, before they vote again.
The MetaStore then waits for `stratum resume`, and says so. Nobody in the scene gives that, so nothing more is shipped. The scene is unchanged.

## Two sessions that expired in `hang-fill`
The run that showed [the refused write](../bugs/databases/refused-delete-stayed-refused.md) also failed `sessions-live`, on five cores that builds shared.
Two sessions' reads of `/owners` waited for 7 s, while three sessions with thousands of nodes ended in turn, each with a node there. Other reads on that node went on.
That fits `zk_session_ends_starve_reads`. The audit's client sends no ping while it waits, so it was silent for longer than its timeout of 6 s.
We infer that these were its two listeners, whose patience each event renews.

With the refused write mended, and that bug too, one run of `hang-fill` passed.
