Replaced by [loops on a shared host](loops-on-a-shared-host.md), which found the regression that this missed.

# A starved host, and why loops are still counted by their CPU time

*2027-01-10.* Code: `base/host/src/real/loops/demand.rs`. 199afb7f has the drivers, `scripts/starved` and `scripts/starve.c`.

## The problem
In [the runs at afa70e52](../../runs/floors-at-afa70e52.md#every-run) the host withheld CPU. Three of the new build's six runs failed calls, and none of 97c10ed1's three did. The reasons had not been kept.
The suspects were the rule for loops, gateways that all use the leader, and lazy apply.

**We found no regression. Both builds fail calls on such a host, and nearly all of those are the referee's own drops.**

## The stand-in
A real-time thread on each core takes it for seeded bursts, whose lengths are Pareto, up to 40 times their mean. A guest cannot move a thread off a core that its host has taken, so the threads that are ready there are pinned to it for the burst.
It differs from a real host in one way: the guest sees it, and wakes other threads elsewhere.

`kestrel.json` ran at 450,000 with 250,000 rows, on an otherwise idle machine of 32 EPYC cores. Each scene lasted 5 s. The builds ran in turn, twice. No answer was wrong.
A cell has the reads' p50/p99 in ms, and then the calls that failed, by the three commonest kinds of error.

| taken from each core | 97c10ed1 | again | 3c680dcc | again | that, with 97c10ed1's rule for loops |
| --- | --- | --- | --- | --- | --- |
| 15% of the servers', in bursts of 10 ms | 12/166 | 40/279 | 15/401 | 10/496 | 51/926; 12,957 |
| 40%, 10 ms | 96/618 | 272; 45,648 | 27/1,139; 17,427 | 26/406; 381 | 20/721; 728 |
| 30%, 60 ms | 229/893; 12,371 | 782; 160,688 | 24/639; 4,081 | 27; 48,072 | 92; 65,687 |
| 35% of the referee's too, 30 ms | 438; 108,440 | 1,028; 265,753 | 188; 39,653 | 297; 28,878 | 664; 320,354 |
| CPU-seconds that the real host took as well | 83 | 158 | 10 | 14 | 30 |

The 381 were ZooKeeper connections that were lost. All the others were calls that the referee dropped, since it was a second late or had too many in flight. That fits the first runs, whose failures came with stalls of 0.6 to 1.4 s.

## What this does not show
- **The real host took much more from 97c10ed1's runs**, so the table does not show that the new build is better.
- **In the mildest scene the new build's p99 was twice as long.** It stalled for 351 and 396 ms, about that scene's longest burst, against 149 and 163. One frozen thread that is running the control tasks, or an apply batch, stops its node. We did not trace whether that is likelier with fewer loops.

## The choice
`demand.rs` stays. Without it calls failed in all four scenes. With no bursts it saved 4% of the CPU on `many-clients.json` and 9% on `kestrel.json`, and half of the waiting for cores.
The other two suspects were not switched off, since there was nothing left to explain.

## Wrong guesses
That a shared machine could settle it. Its own host took 250 to 415 CPU-seconds from each run of 30 s, and the referee ran seconds late with either build.
