# Tunings

The tricks and thresholds of 0.9.0, which the architecture's page used to list. The constants in the code are what counts.

## What makes a write cheap
- **Batches grow with the load.** A [scheduler](../../../replica/stack/src/replica/scheduler.rs) says when a batch goes, by one [credit](../../../replica/stack/src/replica/credit.rs): the least that the log and the player allow. `stratum_write_wait_seconds_total` shows which limit holds writes back.
- **A plain write polls no clock.** A write that gives a row a TTL [waits for a new poll](../../../replica/stack/src/replica/unpolled.rs) before it joins a batch, as do its client's later writes of that kind.
- **Writes share rounds.** Under a steady stream, all nodes' writes [share rounds](../../../log/loglets/src/native/cadence.rs) that are 2 to 6 ms apart: closer if the stream is heavy, or the servers are far apart. They are up to 11 ms apart while all writes are [patient](patient-rounds.md). Writers who each wait for their answers are not held back.
- **A round goes to a bare majority.** A busy log is [thrifty](../../../log/loglets/src/native/thrifty.rs): a round goes to the quickest three, and to all only if those are late. The other two get it with the news of its commit, and sync at most every 15 ms. That news goes at once to a node that has lately read or written. The rest get it every 10 ms, or in a stream with a round every 18 to 28 ms. So a round takes three syncs, and four to eight messages.
- **Apply allocates little.** The player applies on [the loop](../../../docs/architecture.md#threads), unless the entry is costly. The command is decoded where it lies, and its rows go into [one buffer](../../../replica/stack/src/state/txn/writes.rs) that every apply batch reuses, so a put allocates nothing above the store. A replica that has no readers, writers or events for watchers [applies a busy log](../../../replica/stack/src/replica/lazy.rs) only every 50 ms.

## What makes a read cheap
- **Reads share rounds.** While they keep coming they [wait for each other](../../../replica/stack/src/replica/read_pace.rs), for 1.5 ms at a quiet replica (2.5 if all are [patient](patient-rounds.md)), 0.9 at a busy one, less at a distant one, and up to 4 at one that is short of cores.
  Readers who each wait for their answers are not held back. Slow rounds overlap.
- **A round asks a bare majority**, and the others if one takes longer than it usually does. A busy sequencer asks one more at once. One message asks a server about all shards, and a later answer makes up for a lost one.
  A turn's questions, answers and acknowledgements go to a peer in [one write](../../../base/net/src/link.rs).
- **A get is one look-up.** The store has one [hash table](../../../replica/store/src/buffered/table.rs) for the rows of its write buffer and of its cache, and a stream's gets are prefetched 16 at a time.
  A scan takes its keys from an [index](../../../replica/store/src/buffered/key_index.rs) of those in RocksDB, which also tells that a key is absent. Both are evicted as memory requires.
- **A cold get is one read of the disk.** RocksDB's [cache of blocks](../../../replica/store/src/rocks/block_cache.rs) [pins the files' indexes](../../../replica/store/src/rocks/indexes.rs) if they fit. Rows have the rest of [one budget](../../../stratum/node/src/store_memory.rs).
- **A pipelined get allocates nothing.** It is [read where it lies](../../../databases/table/src/frontend/plain_get.rs) in its message, and its row is copied from the store straight into the batch of replies.

A pipelined get needs no thread but a loop, and waits in five queues: its call's inbox, the backlog, the barrier, the executor's and the outbox.

## ZooKeeper's gateways and storms
- Gateways share as few replicas as their load needs, in their own zone if it has one. A replica takes them up to 120,000 calls a second, and sends some on beyond 180,000. Each 2 KB counts as a call too.
- A replica is [slow](../../../cluster/serving/src/gateway/stream/delay.rs) once calls have waited there for 30 ms, in four of its last seven samples. Gateways leave it for one that is three times quicker, and each of those takes one a second, or 15,000 calls a second.
  They come back after a minute, and as few at a time.
- A node with a replica calls that one, unless it has over 2,000 calls a second that come to under 16 MB, nobody else reads there, and a replica that others use is within a millisecond.
- A busy node accepts 16 connections each 3 ms, for the first 250 ms of a storm.
- A server opens or resumes 1,024 sessions at a time. Other hellos wait, and one client's beyond 256 go after all others.
- All who list one state of a node on one server get the same encoded names, each after its own check of rights. A server keeps 32 MB of them.

## The controller's thresholds
[Operations](../../../docs/operations.md#what-the-cluster-does-by-itself) has the rules, and their settings.

- **Repair.** A lost node's shards go to the nodes with the fewest copies. One that could not open or fit a store gets no new copy for ten times `replace_after`. In an outage the MetaStore's members are
  replaced as usual, unless that crowds a zone, and when it ends its stragglers get `replace_after` afresh. There is one repair under way for each ten nodes, and a node has a part in two moves at a time, though a repair waits only for other repairs.
- **Placement.** A group would rather be a member short than [depend on one zone](../../../cluster/cluster/src/placement/zones.rs), for as long as an outage is waited out. After that, five copies come first. A node shares logs with 16 others at most, unless zones or a lack of nodes force more.
  A new table takes empty shards, then new ones on a large cluster's idle nodes, and then those with the least weight and the fewest tables.
- **Balance.** Weight is count, size and load together. A move between nodes with as many shards waits until their weights have been steady for four times `balance_after`, and one such move runs for each 100 nodes.
  A leader is changed for balance once its shard has had no seal for as long, and only one a second.
- **Splits.** A write counts as five reads, and only on the replica that proposes it, so a catch-up is no load. With less than one shard for every five nodes that tables may use, the heaviest split, down to 1/512 of the size limit or 1/64 of the load limit.
  If a shard's last split gave the other half under an eighth, it must first grow by half. Pinned shards are neither balanced nor split early.
- **A crowded leader**, whose cores have been 88% busy for two seconds mostly with other programs or a hypervisor, hands its most read shard to a replica whose cores are under half busy, within `leader_zone`.
  It then takes no lead for balance for two minutes. A shard stays if it is pinned, is mostly written, or has under 1,000 reads a second.
- **Snapshots.** While either node's clients wait, a transfer slows to 100 MB/s, or to four times the log's growth if that is more. A replica gives four at a time.

The log is kept for an absent replica for up to an hour, while it is under 1 GiB or a quarter of the shard, and under half of the room on the others' fullest disk. On etcd it is kept for 10 s.
A returning replica whose disk has less room than that log copies the rest at 1 MiB/s, and plays from the others' disks until the log is trimmed.

Routes spread a shard's reads once its leader has used three quarters of its cores for two seconds, or they have been 95% busy with anything, if most other replicas have room.
They go back after ten seconds at under half of the rate that spread them.
