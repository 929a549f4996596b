# Outages of a large cluster

*2027-01-08.* Code: `base/net/src/introductions.rs`, `cluster/serving/src/forward/outages.rs`, `log/meta/src/client/proxy.rs`. The start was a3b352b3.
The work was kept in ec261224, and first shipped with format 8.

## The problem
400 nodes and the referee share ten cores, at 1,000 ops/s, and all nodes are killed and started again. The goal is that all serve after 10 s.
They had not after a minute, when we gave up. The load had ended 40 s before that.

A build that counted every message and timer showed five amplifiers:

| what | how much |
| --- | --- |
| Clients try any node, and it forwards each call to all five replicas. Each new pair takes four connections. | 13,000 connections grew to 162,000, at up to 24,000 dials a second |
| The referee asks each node that it doubts for one fixed row, 20 times a second, until that succeeds. All of it is forwarded to one shard. | 170,000 batches at five nodes in 11 s, at only 5 ops/s of load |
| A node that starts has no map, and so no relay. All call the MetaStore's members, for polls and for operations. | each member was found silent 1,100 to 3,400 times |
| A silent peer was pinged at every tick, and its connections were reset after half a second. | 2,000 pings a second at each member |
| The members also serve the home shard's log. Its forty replicas each retried barriers every 25 ms, and tried all the others for each ZooKeeper client. | read from the code and from timers; not counted apart |

A busy node got about a tenth of a core. So the members lost their leader again and again, and no log could begin a segment.

**A wrong guess:** that the limit on new peers was off because starved nodes stretch their ticks (53b550d3). Most nodes are not starved at all. The scheduler
runs a light process at once, and only the ten popular ones wait. A node cannot tell a full machine by its own timers.

## The changes
All but the last two apply only above 64 nodes, or only to nodes that have relays.

- **Introductions.** A node meets six new peers at a time. A useful one makes room for two, and a useless one takes its room with it, which comes back at one a second.
  A plain limit on the rate would have refused a healthy scan of 200 shards.
- **A shard that all replicas have refused gets one trial a second** from each node. We first had the other calls wait for the trial (f5207cc3). The referee takes a
  node that is quiet for 250 ms as silent, so refusing at once is cheaper.
- **Relays pass operations on too**, and a node takes its relays from its saved map. It stays behind them while they wait for a leader.
  At first one relay that could not reach the members sent its 31 nodes to them (cd499ba3). But a crowded member looks just like a cut, so now two such relays mean "wait".
  The price: a frozen relay adds half a second to a failover in its group. That is reasoned, and not measured.
- **A connection outlasts 3 s of silence.** Calls on it still fail after half a second.
- **A silent peer that is still connected is pinged twice a second.**
- **Barriers are retried after a quarter of the outage so far**, up to 400 ms. A relayed client tries five replicas.

## Runs
One run each, on a busy machine. The load ends 22 s after the kill, and starting the processes takes 5 s.

| build | all healthy after | the members were found silent, each |
| --- | --- | --- |
| a3b352b3 | not in 60 s | 1,100 to 3,400 times |
| introductions, trials, fewer pings (9c37e626) | 38 s | 3,200 to 4,500 |
| and operations by relay (ed436a29) | 28 s | 800 to 1,800 |
| and the rest (27e9f207) | 27 s | 30 to 570, with a zone's loss afterwards |
| and a starting node forwards nothing (2862f666, **not kept**) | 26.5 s | not counted |

The last had nearly every log sealed after 16 s. But the referee doubts a node until its one row comes back, so all 400 then asked one shard at once, as before.

A zone's loss stalls no shard for 2 s on a fresh cluster. Its return, 13 s later, goes one of two ways, by whether the MetaStore keeps its leader. The longest stall:

| build | runs, in seconds |
| --- | --- |
| a3b352b3 | 1.4, 1.6, 9.4 |
| 27e9f207 | 1.0, 3.4; and 4.3 just after a restart of all |
| 2862f666 | 8.2 |

**So both goals are missed on ten cores, and no gain is shown for the zone.** The collapse no longer outlasts the load by much, but it lasts as long as the load does.
In every run here that ended, the referee found that each watcher had seen the last change, after stalls of up to 32 s.

## What is left
- A node sends a new batch every 50 ms to a peer that has not answered the last. Holding them back would need to tell a slow peer from a watch that waits.
- The MetaStore and the home shard's log share five nodes, in a cluster of any size.
