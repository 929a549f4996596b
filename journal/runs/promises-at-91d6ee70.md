# The promises at 6c36c60d and 91d6ee70

*2027-01-08.* A model that wrote none of the code ran the recorded checks, part by part, at a load average of 150 to 310 on 32 cores. It saw no lost write, wrong answer or crash.

## 6c36c60d
Passed: the referee's ten parts, twelve cases, `flushes`, `relays`, `drift`, the seven recorders, `dropped_space`, `frozen-all`, the rolling upgrade, and `power` but for `power-four`, which fails by design.
So did 31 of the audit's 35 scenarios, and four of five on named instances.

| failed | how |
| --- | --- |
| `mayhem`, both scenarios | A replica was still behind 40 s after the faults. It had chosen a snapshot, since it did not gain on its log. Starved cores are likely, but not proved. |
| `drains` | After two kills the MetaStore's election took 4.2 s. |
| `repair` | Time ran out in the last read-back, so `saved` and `feeds` count as broken. The replicas' digests agreed. |
| `backup`, `everything` | They stopped in setting up: the MetaStore had no leader, and `backup wait` timed out. |
| `forwarders`, on instances | The audit killed three of five replicas and expected service. We infer that status had left out a slow one, and `homeReplicas` trusts it. Not mended. |

## 91d6ee70
Passed: `failover-5`, `flushes`, `elections`, the rolling upgrade, the audit's `backup` and `everything`, `mayhem`'s first scenario, and `power` as above.
`mayhem-bulk` broke no promise, but got through two of its three crowds.

One of the code's authors then ran more, at a load of about 70 or less. All 35 of the audit's scenarios broke no promise; a time limit cut the run short in `restarts-wait`, which was then run alone.
`forwarders`, `moves` and `cuts` passed on instances, and so did `skips` and `frozen-no-lease`. Those passes do not explain the failures above.

`unsynced`, `calendars` and both parts of `divergence` ran on neither build.
