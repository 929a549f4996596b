# Five replicas, dedicated nodes, and tables that begin on few shards

*2027-01-09.* Code: `cluster/cluster/src/map/{dedicated,new_datasets,legacy}.rs`, `controller/{plan,legacy}.rs`. This replaces the namespace's replica for every
ten nodes, and a table's shard for every five.

## The problem
Two numbers grew with the cluster, and both made it slower. On 1,000 nodes of one machine, 97c10ed1 had a read p99 of 64 ms under `kestrel-small.json`, and a leader's
death stalled `failover.json` for 18 s. These were measured on 97c10ed1, on eight cores of a busy machine, with data in memory:

| 20,000 calls/s, a tenth writes, 10,000 sessions | 5 replicas | 15 | 40 |
| --- | --- | --- | --- |
| cores | 3.2 | 6.4 | 6.9, full |
| reads' p50/p99, ms | 1.9/3.6 | 3.6/11 | 34/131 |
| 40,000 sessions join at once | 3.4 s | 11.9 s | not in 6 min |

Five replicas, when full on four cores, did 140,000 calls a second. Each further one replays every write and runs its own read rounds, so it adds only sockets.
A call of the mix cost 1.1 ms on 80 quiet shards, and 0.15 ms on eight busy ones, where rounds and syncs are shared.

## What we chose
- **No replicas by size.** An operator's count stays. The gap between a follower's read rounds began only at twenty replicas, and is deleted.
- **Dedicated nodes are a cost in `Layout::fill`, after failure domains.** So every choice of a node avoids them with no rule of its own: new shards, repairs, and the
  MetaStore's members. A repair that has no other node still takes one. Nothing is stored: the nodes follow from where the instances and the MetaStore are.
- **At most a fifth of the nodes are dedicated**, so it begins at 50. At 20 nodes, where new tables begin to keep off the home shard, it would take half of the cluster.
- **The others make way for an instance.** In an old cluster the home shard and the MetaStore are both on the seeds. To move the shard would make every session reconnect,
  and would leave clients that have its addresses on relays. The MetaStore has no clients, so it moves, a member at a time. 100 nodes whose seeds were no longer
  members were healthy 3.2 s after a restart of all.
- **Further replicas go one at a time**, 5 s apart, and only while the rest have room for every ZooKeeper connection after two more failures. With 20,000 files each,
  300,000 sessions keep 17. To drop all at once would be the storm that the table above shows.
- **A table begins on eight shards at most.** The floors of a split were low already while nodes are idle, 64 MiB or 3,000 reads a second, so nothing new was needed to spread it.
- **A further table gets new shards while a large cluster has idle nodes.** Otherwise all would share the first eight. Tables that are made at the same moment still
  do, until splits part them. We did not keep a shard on every five nodes from the start: the controller would then see no idle node, and split nothing below 200,000 reads a second.
- **An old cluster's default number of shards is capped too.** Its record cannot tell `--shards 80` from 400 nodes' default, so only a cluster of format 8 keeps a larger number.

## What we found on the way
- **A replica that was moved away closed its connections at once.** Six of eight writers had a write that took effect and was never answered
  (`testing/defects/mended/moved_replica_drops_answers.py`). It now leaves as a stopping node does, and then drains what is left. A call that crosses the hang-up is
  still lost, with no effect: ZooKeeper's protocol has no way to announce one. We first mended only the instances' shards. The upgrade's check then
  met a table write whose outcome was unknown, for the same reason, so every replica now finishes its commands.
- **A thousand nodes that start at once on a few cores never join.** In 90 s, 17 had with 97c10ed1, and 96 with this build. `stratum up` now starts a new cluster's nodes in
  waves of 32, and they were up in 30 s on the same cores.

## On real processes
These ran on eight cores of a crowded machine, with data in memory.

- **An upgrade from 97c10ed1** (`testing/promises/five_replicas_in_upgrade.py`). 100 nodes went from ten replicas to five in 22 s, with `balance_after` at 6 s. A variant with 400 nodes and 18 s
  went from forty to five in 162 s. None of its 400 sessions expired, no table write failed, and no write took effect unanswered. We did not try 60,000 sessions.
- **Those 400 nodes were healthy 26 s after a restart of all**, with the MetaStore off their seeds. We did not compare that with the MetaStore on them.
- **Spreading** (`testing/promises/spreading.py`). On 100 nodes a table went from 8 shards to 18, on all 90 nodes that are not dedicated, both by size and by load, and no read failed.
  Eighteen tables of two shards lay two to a shard.

## A thousand nodes
This change with [the work on outages](outages-of-a-large-cluster.md), on a quiet machine of 32 cores, with default settings. Every run met its limits, and no answer was wrong.
97c10ed1 was not run beside it, and the parts were not timed apart. The tables above are the only measure of each.

| workload | nodes | data | p99 of reads; of writes, ms | longest stall, ms | server cores | the host withheld, CPU-seconds |
| --- | --- | --- | --- | --- | --- | --- |
| `kestrel-small` | 1,000 | disk | 3.9; 11.2 | 20 | 9.3 | 6 |
| | 1,000 | memory | 3.2; 6.1 | 13 | 8.4 | 18 |
| | 50 | disk | 2.9; 7.8 | 12 | 8.0 | 2 |
| `failover` | 1,000 | disk | 5.4; 13.6 | 80 | 12.8 | 19 |
| | 1,000 | disk | 22; 42 | 125 | 13.4 | 108 |
| | 1,000 | memory | 7.4; 11.1 | 94 | 12.5 | 36 |

- The referee killed the namespace's sequencer each time, since that log grew most. Up to four ZooKeeper writes failed with their connections.
- The cluster was up in 8 s. Under `kestrel-small`, the tables' 40 nodes took 6.3 cores, the namespace's 1.2, the MetaStore's 0.2, and the other 950 together 1.5.
- So the idle nodes cost about 1 ms of the reads' p99, whose limit is 5. The census wakes them all at one instant each second, which may be why. We did not test that.
- **Eight cores are not enough.** On eight that a compiler shared, `failover.json` had not ended 160 s after its leader came back. That was before the work on outages.
