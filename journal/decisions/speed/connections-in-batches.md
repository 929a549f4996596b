# Lone ZooKeeper calls: one route, and no batches of connections

## The problem
`many-clients.json` has 15,000 sessions that each call alone. At 50,000 calls a second five nodes took 4.3 to 7.2 cores, about what 97c10ed1 did.
The plan was that a connection become compact state, served by the loop in batches. That was estimated to save a quarter.

## Where the time went
A profile with call graphs, at 25,000 calls a second, on a crowded machine, in µs a call over all five nodes. Some stacks were cut short, so trust the larger rows only.

| | each replica serves its own clients | gateways share the leader's replica |
| --- | --- | --- |
| the kernel, on clients' sockets | 16 | 16 |
| connections, and the two ends of the streams | 17 | 21 |
| the loops: queues, naps, polls | 20 | 15 |
| control tasks and peers' sockets | 32 | 10 |
| apply, proposing, flushes | 19 | 14 |
| other | 5 | 3 |
| all | 109 | 79 |

**The roofline** is the first row and apply: about 25 µs, or 40,000 calls a core. A call is 1.4 exchanges, with its watches and pings. Of the 13 µs that its `send`s take, 7 are the client's end of the loopback.
The largest cause that could be removed was not the connections. It was that five replicas each ran read rounds, proposed entries of their own and applied every round at once.

## The options

| option | own gain | |
| --- | --- | --- |
| **Every client calls its node's gateway, and busy gateways share a replica** | 2.7 to 2.1 cores at 25,000. On an idle machine at 50,000, 4.6 and 4.8 to 4.0 twice. At 100,000, 7.4 against 6.7 and 7.7: none | chosen |
| The same, but each gateway calls its own replica | 2.7 to 2.9: a loss | only while it is quiet, or far from the others, or others read there |
| A gateway sends one batch a millisecond | 3%, and 1 to 1.7 ms more for each read | no |
| One task polls all the connections that a turn has woken | 2.5% of a gateway: 25.6 against 26.2 µs a call | deleted. It is `base/frontend/src/batches.rs` in 280a83bf |
| **A replica whose hub has no subscriber applies lazily** | not measured alone | chosen. Any event roused the player, so no replica of a namespace had ever been lazy |
| **No poll of the drain, and no look at the client's name, at each wake-up** | with the batches, 2% of a gateway; so nothing that could be told from noise | kept, as it is no more code |
| **A busy gateway's pings wait up to 10 ms for each other** | none that shows with 9,000 idle sessions. It is meant for [a crowd](../../runs/sessions-at-e7ad1221.md), where it has not been measured | chosen |
| One allocation for all of a connection's state, with no task | not built | the most that it could save is the 8 µs that connections take outside the kernel, and the batches' |

**The wrong guess** was the batches. The profile gave 6 µs a call to the scheduler and to the futures that wrap a connection. But most of that is the first touch of the connection's memory, which whoever polls it pays.
And a node with 10,000 calls a second has four in a turn, so there is no batch to speak of. The first trial gained nothing at all, since the loops nap only when several *tasks* wake together, and now one did.

**To compare two gateways on a noisy machine**, run both in one cluster, under one load, and read each process's clock. That told 2% apart, where runs in turn differed by 15%.

## When a gateway shares
A hop cost the median read up to 0.2 ms on an idle machine and 1 ms on a crowded one, and costs a round trip between zones elsewhere. So a gateway leaves its node's replica only if it has 2,000 calls a second, that replica serves under 1,000 reads a second to others,
and an echo from the other comes within 1 ms. Under `kestrel.json` every replica serves tables, and all stay. The three numbers are reasoned, and not tuned.

The first rule ignored bytes. Three gateways with 3,500 reads a second of 100 KB went to one replica, and the p99 rose from 12 ms to 860. A replica paces one client's large answers to 500 MB a second,
which is the likely cause. So a gateway with 16 MB a second now stays, and bytes count toward what a replica takes.

## What the one route costs elsewhere
Three nodes on five cores of a crowded machine, twelve sessions, one run each. Cores; the median read and write in ms.

| | served directly | through gateways |
| --- | --- | --- |
| 300 calls a second, from six sessions | 0.25; 0.4, 1.1 | 0.25; 0.4, 1.1 |
| 150,000 pipelined reads | 0.86; 2.2 | 0.85; 2.5 |
| 50,000, a tenth writes | 1.17; 4.0, 6.0 | 0.95; 4.7, 6.5 |
| 20,000 writes | 1.18; 6.1 | 1.13; 7.6 |
| 1,500 calls of 100 KB | 0.63; 0.5 | 0.78; 0.5 |
| 300 calls of 900 KB | 0.52; 1.6 | 0.76; 2.5 |
| 9,000 idle sessions | 0.28 | 0.27 |

Large values are copied three more times. All of a node's small reads now pass through two tasks. So one node's highest rate of pipelined reads fell from 1,300,000 to 950,000 a second, and one connection's from 820,000 to 400,000.

**The stream had no turns for clients.** A replica takes its calls in order, and each connection could have 1,024 there. Beside a client that pipelined reads on 20 connections, another's read took 20 ms, and beside 300 it took 335.
Served directly it took under 1 ms. Gateways had always been so, and no test had looked. A client's connections [now share a window](../../../databases/namespace/src/frontend/gateway/windows.rs).

Sharing has another price: when the shared replica dies, the clients of other nodes whose writes it had applied and not answered lose their connections. That was 10 calls at 100,000 a second.

## Many watches
A new stream subscribed all its gateway's topics in one step, under the hub's lock, and the replay was filtered by them. With 600,000 that took over a second.
To subscribe in slices and then replay would have left the gateway's clients waiting as long. So a stream now begins with one topic that has every key, and the gateway's mirror does the filtering, as it does anyway.
The topics follow at 1,024 in a tick, and then the cover goes. The replay no longer looks at topics. A move also woke every connection at once; now only those with calls under way, and the rest as a crowd is.
