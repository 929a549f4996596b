# Loops on a shared host

*2027-01-10.* Code: `demand.rs`, `usage.rs` and `turn.rs` in `base/host/src/real/loops`. It replaces [a starved host](a-starved-host.md), and mends [this bug](../../bugs/overload/loops-blind-to-withheld-cpu.md).
9366cd8a has every setting behind a switch, and the drivers in `scripts/trial`.

## How we measured
The customer's stand-in stops single threads with `ptrace`. In its *capped* scene each loop may have half of a core, and one that takes more is stopped for about 4 ms.
`kestrel.json` ran at 150,000 with 200,000 rows in memory, on six EPYC cores, and the referee had two. Builds were incremental, and so slower than plain ones. No answer was wrong.

**Both machines were themselves short of CPU.** One was compiling on its other cores, and the other's host withheld up to 370 CPU-seconds from a run of a minute.
One setting, run twelve times by mistake under four names, gave p99s of 55 to 121 ms beside spinning threads. So believe only a factor of about 1.5, and only within one table.

## The rule
A loop knows its time awake and its CPU time. A gap of 1 ms or more between the two is a *stall*. `schedstat` tells how much of it was spent in this machine's run queue, and the rest was withheld.

- Withheld time raises the *spread*, time in the run queue lowers it a fifth as much, and it decays in 3 s. Above one, the node is starved, and keeps that many times the loops that its CPU time needs: 2.6 at most, and no more than it has cores.
- A starved node adds those loops at once, without a backlog.
- A starved loop naps for as long as it has just worked, and its turns are up to 1.5 ms apart. So the loops share the work evenly, and together poll no more often than before.

It takes one or two such stalls a second to stay starved. A host with none pays for no further system call.

## Each change
The reads' p99 in ms, in the capped scene. Each row adds to the one above, but the second. The first column has the two best of twelve scenes, since the host spoiled most of the others.

| | four clusters at once | one cluster, three scenes |
| --- | --- | --- |
| before | 16.3, 17.5 | |
| withheld time counts as CPU time, which is the customer's patch | 12.9, 13.0 | |
| the spread | 9.3, 10.2 | |
| turns up to 1 ms, and a nap of half the work | 9.3, 10.1 | 6.6, 6.3, 8.4 |
| **turns up to 1.5 ms, a nap of all of it, and the run queue counts a fifth, not in full** | | 4.0, 5.5, 7.3 |
| no cap, and the old rule | 5.9, 6.8 | 3.5, 3.8, 4.3 |

Reading the CPU clock outside the loops' lock is in all rows but the first. It was not timed by itself.

## The result
In turn with 0.7.0, in scenes of 4 s. **The ratio is 0.90, where it was 1.5 to 1.7. The aim of 0.5 is missed.**

| | 0.7.0: reads' p99 | cores | 4cc26e7a: reads' p99 | cores |
| --- | --- | --- | --- | --- |
| no cap | 10.0, 5.0, 5.7 | 3.74, 3.84, 3.94 | 5.0, 4.7, 5.0 | 3.76, 3.70, 3.57 |
| capped | 8.8, 8.2, 8.3 | 3.81, 4.20, 4.14 | 9.9, 7.5, 6.2 | 3.81, 4.01, 3.32 |

**A plain build with the day's other changes (b0b8f245) has not repeated that.** It gave 40, 57 and 5.8 ms against 7.2, 10.3 and 7.6, a ratio of 5.3. The referee was 20 and 34 ms late in the two slow runs, and at most 1 ms in the other four.
In a second series both builds failed calls, and we found compilers and tests running on the same cores. They probably spoiled the first too, but we did not look then.

Half of 0.7.0's figure is less than the p99 with no cap. What is left above that is the rule's own probing: it needs some stalls to know that the host is still shared. And on six cores each added loop waits for one.

Two more series took turns with the build before, e864ecb3:

| | before | after |
| --- | --- | --- |
| the reads' p99 over the 10 s around the first flush, ms | 13.4, 46.8, 12.7, 10.0 | 8.3, 7.4, 13.0, 8.0 |
| 200,000 puts a second for 6 s on nine cores: the p99, ms | 86,000 failed, 745, 668 | 46, 17, 356,000 failed |

Each build collapsed once in that flood, with the referee a second late. We did not trace either, so this shows neither a gain nor a loss.

## What failed for loops
The first row, the slices and the overdue loop were timed with a build whose cache was later found damaged, so it may have held other changes.

| try | result |
| --- | --- |
| Any stalls put the node at 35% a loop for seconds, whatever its run queue says | Seven loops waited for a core for 2.6 s each second. Those that held locks stalled the others, which kept the node in that state: 20 and 50 ms, against 17 and 34. So the run queue must count against it. |
| A spread of up to 3.6, which rises three times as fast and decays in 10 s | 4.2, 14.0, 9.3 |
| A loop stays for 0.2 or 1 s once it has joined | 7.7, 6.2, 9.5; and in a noisier hour 8 to 23, against 11 to 14 |
| Slices of 0.1 to 1 ms from the kernel (`sched_setattr`), beside five spinning threads | 46 to 228, against 53 to 123. Stalls outside the run queue rose about threefold, probably as loops were preempted while they held locks. |
| A napping loop that is overdue is not counted on, with late wake-ups | 59, 62, 63 against 185, 97, 19. That is too unclear to keep. |
| Contended locks spin, and never yield the core | 3.6, 4.9, 6.3, with three other changes. It gained nothing at flushes, and needs `sched_yield` replaced for the whole process. |

## Flushes: nothing was kept
The first flush drains 170 MB on each of five replicas within about three seconds. In a profile the drains took up to 2.2 cores where 1.7 had been idle, and the top function was the kernel's clearing of new pages.
Each figure is the reads' p99 over the 8 s around it, in a new cluster. The referee was at most 2 ms late.

| drains | p99, ms |
| --- | --- |
| as before | 22, 57, 34, 26, 15 |
| as before, with locks that never yield | 25, 67, 44, 18 |
| that, at nice 19 | 54, 67, 18, 5 |
| in the idle class | 18, 16, 12, 12 |
| working a third of the time | 33, 28, 38, 6 |
| working a seventh of the time | 17, 11, 14 |

At nice 19 the drains still took their 2.2 cores. The idle class helps, but a thread without privileges cannot leave it, and a writer in a flood waits for the drain.

So we built pauses (2b4254cc): a flush that nobody awaited worked a sixth of the time, and hurried for a waiter, for a filling buffer, or after 4 s. **In turn with the new loops alone it lost**, and was taken back:

| | p99 over 10 s | the worst second |
| --- | --- | --- |
| the new loops | 3.5, 4.0, 4.7, 5.0, 6.9, 9.6, 18.3 | 5, 6, 11, 8, 11, 18, 30 |
| with pauses | 6.2, 6.3, 6.6, 8.0, 12.0, 13.1, 15.4 | 12, 23, 12, 19, 24, 17, 21 |

The referee was 3 to 4 ms late in the last run of the first row and in the last two of the second. We do not know why pauses lost. They make all five drains overlap, and do not cover the sorting.
Spreading the replicas' flushes further apart, and compactions, were not tried.

## 650,000 calls a second
Five nodes had 19 cores and the referee 13, with data on disk. Each cell has the reads' p99 in one scene of 2 s from each of two quiet runs. None of these was kept.

| | p99, ms | cores |
| --- | --- | --- |
| as before | 9.2, 7.6 | 10.9, 11.2 |
| the first form of the spread, which stayed at rest | 6.0, 5.5 | 10.6, 10.7 |
| a loop joins a burst after 2 ms, not 8 | 8.8, 6.0 | 11.2, 10.1 |
| loops at most 60% busy | 6.4, 8.8 | 12.2, 12.7 |
| polls every 0.15 ms, and turns of 0.3 | 5.8, 5.4 | 10.8, 11.2 |
| a head start of 0.08 ms for clients | 11.2, 5.9 | 11.0, 10.5 |
| read rounds 0.55 ms apart, not 0.9 | 5.8, 6.5 | 10.5, 11.3 |
| drains and compactions at nice 19 | 6.7, 5.4 | 10.9, 11.2 |

The whole run of 60 s was not repeated. No scene was under 5 ms. The leader had six or seven loops, which hardly waited for a core, and the referee was 0.7 to 1.0 ms late at its p99. A read round took 0.65 ms and its wait for apply 0.2, in the mean.
One second had a p99 of 196 ms, in a scene with a drain and with no CPU withheld. The writes' p99 was 461 ms there, so we suspect the disk that all five share.
The leader's threads yielded 60,000 to 120,000 times a second for contended locks. At 420,000 those locks took 2.5% of its CPU: half were the namespace's, a sixth the inbox's and a quarter the loops' own.

A third run lost 254 CPU-seconds to its host. Its first two scenes had p99s of a second and more, **and the referee was 0.9 and 2.0 s late in them**. Its other scenes had 7 to 28 ms, and the referee was 1 to 13 ms late.
In the runs of four clusters, too, scenes of hundreds of milliseconds came with a referee that was 115 to 340 ms late. So such runs say little about the servers, and the sixfold gap is still not explained.

## Wrong guesses
- That a wait should bring more loops whatever its cause. A wait in the run queue is made worse by them.
- That a lower priority would keep drains out of the way.
- That pauses would gain in the product what they gained in the trial.
