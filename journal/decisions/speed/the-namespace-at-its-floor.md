# The namespace at 225,000 calls a second, and through a deploy

## The problem
The floor is 225,000 calls a second from 60,000 sessions, with a p99 of 10 ms for reads and 40 for writes. [The last run](../../runs/sessions-at-e7ad1221.md) had 150 ms, with the referees on the servers' cores.
[On 400 servers](../../runs/four-hundred-servers-with-gateways.md#what-stands-in-the-way) the replicas held writes back for apply. And `deploy.json` missed its limits, which are the same.

## Where the time went
A plain build of 3c680dcc, on 32 AMD EPYC cores that ran nothing else, with the referees on cores of their own. One run each, and p50/p99 in ms. No answer was wrong.

| calls a second | gateways; referees' cores | reads | writes | failed | a serving replica; an idle one; a gateway, in cores | writes waited for apply |
| --- | --- | --- | --- | --- | --- | --- |
| 225,000 | 12; 12 | 3.5/23 | 7.6/33 | 0 | 1.2; 0.37; 0.65 | under 1% of the time |
| 225,000 | 6; 16 | 3.7/11.3 | 7.7/18 | 0 | 1.1; 0.35; 1.3 | not at all |
| 450,000 | 6; 16 | 127/500 | 155/570 | 2,463 | 1.1; 0.52; 1.8 | 24 to 33% |

**The wrong guess was that apply is the bottleneck.** At 450,000 it took 0.3 of a core at an idle replica, which is 7 µs a write. The servers had used up their 16 cores, two thirds of them in gateways, and three fifths of a gateway is the kernel.
The pace of writes goes by the time on the clock that applying takes, so a wait for apply is also how a lack of cores shows. One core can apply about 140,000 writes a second there, and about 90,000 at a replica that answers them too.

At 225,000 each serving replica has just over one loop's work. That is the likely cause of its tail, and was not shown. By a profile with call graphs on a crowded machine, with a quarter of the calls writes:

| a serving replica's CPU | share |
| --- | --- |
| delegates: making, scheduling and dropping them, and their proposals and replies | about 40% |
| apply, the store, and answering proposers | 24% |
| the streams, with all small reads | 14% |
| control tasks, the log's syncs and the store's drain | 14% |

## A deploy
With no reconnections `deploy.json` passed, at 7.2 and 17 ms. With them it had 15 to 25 ms for reads and 100 to 129 for writes, again with the referee apart.
A copy of the referee that timed each step showed that all 2,000 sessions had dialled within 40 ms, and that even the first twentieth were welcomed only after 100.

A reconnection costs the cluster 225 µs, and no part of that is over a tenth. It takes a dozen turns of tasks, and all of a client's tasks stand in one line. So every hello advanced at the same pace and all ended together,
and each step of every other session's call waited behind all of them.

## The options

| option | own gain | |
| --- | --- | --- |
| **[A stream's task serves a lone small write](../../../databases/namespace/src/frontend/upstream/lone_writes.rs)**, and a delegate adopts it if another call follows | At 30,000 calls a second, 30% of them writes, the replica went from 0.65 to 0.52 cores, and from 0.58 to 0.51 | chosen |
| The same, but later calls wait for that write | not built: two writes in a row would take two commits | no |
| **A node accepts 16 connections, and then lets its threads run dry, for 3 ms at most** | not measured alone | chosen. It stops pacing after 250 ms, so that a flood cannot pile up files |
| **The stream's task answers a hello's two small questions** | not measured alone | chosen |
| Fewer hellos under way at once | not built: with slow commits it would lengthen a real storm | no |
| Gateways spread over all five replicas sooner | not tried | each further replica adds its own rounds and entries |

`deploy.json` at three tenths of its rate, with all of its reconnections, on twelve cores of a crowded machine. The builds took turns. Each cell has the p99 of the three waves, in ms.

| | reads | writes | the median session was back after |
| --- | --- | --- | --- |
| before | 22, 29, 17 | 115, 74, 73 | 161, 116, 127 |
| with the three changes | 21, 20, 34 | 31, 40, 65 | 90, 100, 138 |
| before, on a busier machine | 47, 88, 60 | 143, 277, 171 | 183, 290, 238 |
| with them | 37, 29, 46 | 73, 64, 92 | 123, 122, 144 |

## What stands in the way
- **Reads in a deploy still take twice their limit.** Tables' reads are as slow as the namespace's then. Every replica applies all 2,000 resumptions within a few tens of milliseconds, and fresh reads wait for that. This is the likely cause, and was not shown.
- **A gateway takes 35 µs a call**, most of it the client's two system calls. That is two thirds of the namespace's CPU.
