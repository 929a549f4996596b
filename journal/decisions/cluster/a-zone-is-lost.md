# A zone is lost, and returns

*2027-01-09.* Code: `base/net/src/{hedging,leaders,introductions}.rs`, `log/meta/src/{minor,client/news,client/proxy}.rs`, `log/loglets/src/native/monitor.rs`,
`databases/table/src/frontend/pipeline.rs`. This follows [Outages of a large cluster](outages-of-a-large-cluster.md), which showed no gain for a zone.

## The problem
400 nodes in three zones, with a table on 80 shards. The zone of the MetaStore's leader freezes, and is started again 8 s later. With 97c10ed1, on part of eight busy cores
and at 1,000 calls/s, 15,000 connections became 64,000. The MetaStore had no leader for 18 s, and a shard stalled for 27 s. After a restart of all, the nodes were not healthy in 50 s.

A build that counted each node's messages by name, second by second, showed two kinds of cause.

**A failover waited for whatever else the zone had taken.** A third of the groups lose their first relay, and two of five polls were at a frozen member. Each of those is found
silent half a second after its next use, and up to 1.5 s after the freeze. The sealer's calls went that way, and so did the news of the new segment.

**Clients that waited left, and their new nodes dialled the shard for them.** The referee takes a node that is quiet for 250 ms for dead, though it may only be waiting for a failover.
It then calls any node, and has the quiet one fetch one fixed row until that succeeds.

| also found | how much |
| --- | --- |
| A node that starts asked the MetaStore's leader for the whole map, which its relay was about to send. | 7,000 to 9,000 messages a second for 4 s, with 240 nodes |
| Each node that was found down had all that were down already pinged again. | 8,800 messages in a second from the controller |
| A speaker that was slow made the controller ask its 31 nodes directly. | 228 of 240 nodes, just after its election |
| An overload made each new peer look useful, so introductions did not hold back. | 3,000 new connections a second |

## The changes
- **Late, before silent.** A peer whose ping is unanswered for 40 ms, and for three times its usual delay, is passed by for work that another can do. We hedge on pings and not on answers:
  during an election every relay is slow to answer, and to ask three would triple the load on the members.
- **The sealer tells the servers** of the new chain. A watch is only a hint, so this needs no new rule, but for the history's generation.
- **Followers share suspicions.** On a quiet shard one follower waited 150 ms for its pong, and only then did the others begin to.
- **A waiting pipeline sends empty messages.** The shipped clients ping, and never needed this.
- **Routes name a replica in another zone second.**
- **Returning nodes are taken into one log every 25 ms**, by the log's number. A token from the controller would be exact, but no failover may wait for the controller.
- **A node that is short of cores meets one new peer in as many seconds as its ticks are stretched.**
- **A trim wakes only those who watch its chain by name.** The members and the relays compare the two chains, so no message or entry changes. A register of its own for the trim point
  would have touched every reader of it in recovery.
- **A seal is planned while the MetaStore answers.** It still does not begin before: a segment without a sequencer serves reads, and a sealed one does not. So to seal during an election
  would gain a round trip, and lose all reads if the election fails.
- **Checksums ask a bare majority first.** One peer would do for a lone replica that diverges, but not for two that diverge alike.
- **A replica without the log shares its fetches** between its player and its appender.
- **The Rust and Go clients stay with a shard's replicas** for the first second of trouble. The Python client already tries all five first.

## Figures
A quiet machine of 32 cores, with data in memory, and [five replicas](five-replicas.md). The build was 51e87a35, with switches that turn each change off. The load is the referee's mix,
and ends 15 s after the fault, or 11 s after the leader's death. Every promise held in every run. 97c10ed1's figures are from earlier sittings.

| three runs | 97c10ed1 | now | the goal |
| --- | --- | --- | --- |
| 400 nodes, 5,000/s, a zone freezes and returns: the longest stall | 1.3 s | 487, 642 and 639 ms | 700 ms |
| the same on eight cores, at 1,000/s | 11 s | 0.8, 2.4 and **10.0 s** | 2 s |
| 400 nodes, 5,000/s, all restart: healthy after | 33 s, with 277,000 connections | **17.3, 16.6 and 16.0 s**, with 150,000 | 15 s |
| 1,000 nodes, 200 shards, 10,000/s, a leader dies: failures; the longest stall | | none; 100, 99 and 93 ms | none; 1 s |

In the first row about 450 calls failed in each run, all of ZooKeeper sessions on frozen nodes. **The second and third goals are missed.** After the restart, health came only
as the load ended, so it may not come at all under a load that goes on.

Each change was also turned off, in one run each of the second row. Four clusters ran side by side, on eight cores each.

| off | the longest stall | connections when healthy |
| --- | --- | --- |
| nothing | 0.8, 2.4 and 10.0 s | 8,400, 9,600 and 34,500 |
| all but the checksums, the fetches, the clients and the fewer pings | 12.0 s | 53,500 |
| meeting few peers in an overload | 11.8 s | 55,400 |
| passing the late by | 10.9 s | 38,600 |
| empty messages | 10.5 s | 36,300 |
| telling the servers | 10.2 s | 36,700 |
| pacing returns | 10.2 s | 41,800 |
| zones in routes, planning beside the MetaStore, speakers, and the first map | 8.9 s | 34,700 |
| quiet trims | 1.9 s | 15,900 |
| shared suspicions | 1.5 s | 15,300 |

The return either collapses or does not, and it collapsed once with nothing off. So these single runs **show no change's own gain**, except perhaps that meeting few peers makes the mesh a third smaller.
The loss itself built no mesh in any of them. The simulator shows each change alone:

| | with it | without |
| --- | --- | --- |
| a write past a paused relay reaches the node that is told of it | under 250 ms | over, without either change |
| followers of a quiet group find their leader silent | under 270 ms | over |
| ten forwarded reads, past a replica that is cut off | under 300 ms | over |
| two bystanders' wake-ups for 50 trims | at most 12 | more |

On 80 nodes of a busy machine, with tables alone, a zone's freeze stalled reads for 343 ms and writes for 521. With the changes off it was 703 and 833, in one run each.

## Wrong guesses, and what is left
- We took the ported introductions for enough. They count whether a peer was useful, and in an overload all are.
- With under three cores for 400 nodes, whose steady load takes two and a half, the zone's return still collapses: connections reach 24,000 in place of 40,000, and the stall is no shorter.
- **A restart of all still builds a mesh.** We infer that on 32 cores no node is short of them at first, so every peer that serves makes room for two. The referee meanwhile calls at random,
  until its one row is back. A bound on the rate of new peers in a node's first seconds is the next thing to try.
- `disk.headroom` is unchanged. Only a replica that proposes asks, once a second, so with five replicas it grows as the cluster does.
- Barriers that cannot succeed until a seal are a third of all messages after a restart of all.
- The controller's census still wakes every node in the same instant.
