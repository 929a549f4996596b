# Quotas at the frontends, shared once a second

**The problem.** Fair queues keep one client from stopping a node, but not from taking most of a cluster, or from filling every disk.

## Rate

| option | why not |
| --- | --- |
| A layer, in apply | It is exact for one shard's writes. It sees no read, and the flood has been logged before it is refused. |
| The limit at each node | A client of 400 nodes would get 400 times its quota. |
| The limit divided by the nodes | A client of one node would get a 400th. |
| **Each node takes its part of the whole demand** | |

Only the last was built. The MetaStore's leader collects each node's demand once a second, and sends back the totals. A node lets in whatever the others leave of the limit, or its
proportional part if that is more. So a client within its quota may move to another node at once. The leader keeps no state, and without one each node falls back to the whole limit.

In the simulator an uneven flood gets within 5% of its limit, also after the leader is killed. On three real nodes, with 26,000 calls a second against a limit of 5,000,
`top` showed 4,893, 5,054, 4,871 and 5,088 let in.

## Space

| option | why not |
| --- | --- |
| A total kept in apply | A blind put would have to read the row that it replaces. |
| RocksDB's estimate | It is free, and the metrics use it. But it falls only at a compaction, so a user who deleted everything could stay locked out. |
| **Reading the rows, only where there is a quota** | |

Two things went wrong with that.

- **A writer outran the count.** With a twentieth of a thread (60ff12bb), a bulk load put 1.83 GiB into a quota of 200 MiB and was never refused: 50 s after it began, no pass had
  ended. Counting now rests unless the shard has played enough to fill the quota (1ad8262b). The same load was then stopped after 5 s, at 782 MiB, which is about three seconds
  of its writes. A pass that has found more than the last total now also counts before it ends.
- **An etcd store stayed full for good.** Its test deleted the only key and compacted. A compaction keeps what its own revision replaced, for watches, and no put could make a later revision.
  The store now reports its own total, less those values, and so needs no scan either.

**A client's space** has no natural meaning, since rows have no owner, and giving them one would change every stored row. It is the sum of what the client is granted to write.
Clients that share a table by prefixes are each charged for all of it. Charging by prefix would need each database to parse its stored keys.

## After ec261224: bytes, and a bound on space

All of the above was built in ec261224. Two things were wrong with it.

**A rate counted calls**, and the flood that users reported was 52 MB/s in few of them. A call now costs one more token for each 4 KiB of its request or answer, as in
DynamoDB. A second limit in bytes would be one more thing to forget. An answer's size is known only afterwards, so the bucket may go into debt. `top` ranks by the same sum.

**782 MiB went into 200**, since a count is seconds old however fast it runs.

| option | why not |
| --- | --- |
| Refuse as full once the count and the bytes let in since reach the quota | Overwrites would be told that a table is full when it is not. |
| Give each node an even part of the room | One writer on 400 nodes gets a 400th. |
| **Pace writes by the room below 7/6 of the quota, less all that no count has yet** | |

Only the last was built. A node hears of the others' writes within three ticks, so each tick gives out a third of that room: half by demand, and half evenly.
A count now hurries when the uncounted bytes pass a quarter of the room. It went by all that the shard had played, which other tables' writes inflated.
With no count for ten seconds the pace ends. Otherwise an outage of the MetaStore would stop the writes of a table that is only overwritten.

The first version took a row to be as large as its request, below 9/8 of the quota. On three real nodes, 150 MB/s of offered writes stopped at 202.7 MiB of 200.
But the simulation's keys of zeros take twice their size, and it let in 2.1 times the quota. Indexes would do the same. Uncounted bytes now count four times.
That has a price: the same real load then wrote 4 to 10 MB a second, and had 149 MiB after 30 s.

**A write that is rejected uses the allowance too.** `stratum ns set` sets a node, and creates it if it is missing. Under a quota of 10 KB its first write took each
allowance, and the second was refused for ever. One more write to the same key is now let in. A refund would be exact, but needs each frontend to report rejections.

## A flood of large rows

Three nodes with TLS and both clients shared eight cores of a crowded machine, in a build with `opt-level = 1`. One client offered 300 puts of 100 KB a second, and was then
given `--rate 500`. Its neighbour made 1,000 calls a second. Each figure is the p99 of its reads over six seconds, in ms.

| | alone | flooded | with the quota | alone again |
| --- | --- | --- | --- | --- |
| first run | 1.5 | 2.3 | 2.3 | 1.1 |
| second run | 5.9 | 10.5 | 12.0 | 4.7 |

**The aim was 1.5 times its own alone, and that is missed.** The quota let in 15 to 25 puts a second, as it should. But the Rust client sends a refused call again, ten times on
average, so the nodes decrypted and decoded 300 MB/s in place of 30. Two cures were not built: a refusal that says how long to wait, and not reading a stream whose client is in debt.

## Two bugs that a tester found

- **A retry of a write that had filled its table was told `denied`**, since the frontend refused it before the session was asked. Only the shard knows a request's first answer.
  So such a write then went to the sessions layer, under a header that applies nothing (5ad4dd0c). It costs an entry, as a write to full disks does, and so the rate is checked first.
- **A put in a nested etcd transaction counted as a read**, and passed any quota of space.

## Landing it

The port was [held back](quotas-held-back.md) with three bugs open. By then the tree had gateways and transactions.

**A restarted node took a full table for empty.**

| option | why not |
| --- | --- |
| Refuse writes until a count has been heard | After a restart of all nodes, or with one shard down, that is minutes or for ever. A quota would stop healthy shards. |
| Have nodes tell each other the last count | It is lost when all restart. |
| **Keep the count on the map** | |

Only the last was built. The MetaStore's leader stores a count when it crosses the quota or has moved by a sixteenth of it, in a register whose changes make no node save its map.
The limits are set under the map's own lock, so there is no moment at which a node knows a table and not its quota. A node that borrows a map to be a gateway borrows both.
While a shard is down, the sum of the others can still raise the stored count.

**The count took in rows that nobody can delete.** The namespace's ring of deletions was one case. Its sessions and recorded watches were others, and so were a table's
entries of expiry that outlive their rows. A database now names the prefixes of its data, and nothing else is read.

**A refused call came back ten times.**

| option | why not |
| --- | --- |
| Stop reading a stream whose client is in debt | That holds up its deletes and its other tables, and the client takes the node for dead. |
| Hold the refusal back | It needs no new client. But after a second the clients give the attempt up, and a write is then in doubt. |
| A final code | A client that is briefly over its rate should only be slowed down. Older clients take an unknown code for an unknown outcome. |
| **Tell each refused call its place in a line** | |

Only the last was built. The line moves at the quota's rate, so no more calls are asked back than could be let in, and the nodes get at most what is offered plus the quota.
It reserves nothing, so a node keeps no state for a call. A call whose turn is past its deadline sleeps until that deadline: to fail at once would speed up a caller that loops.

`stratum table import` has 8,192 writes under way, so under a quota most reached their deadline, and it stopped. It now sends a refused write again for as long as others get through.

**`Header::Recall` is gone.** The stack could already refuse a command in log order (`Attachments::refuse`), and does that better: it drops the command's body from the entry,
and checks that the shard still owns the place. With `Recall`, a retry that reached a parent after a split would have been denied though the child had applied it. That was found by reading.
It is in the serving path now, so transactions and other people's databases get it too.

**A transaction asks each quota once, for all of its parts.** Part by part, one with more parts than the burst would never get in.
A `BatchGet` and a look-up had that fault: their later reads are now paid for, and never refused.
A transaction that a full table refuses still prepares its other parts, if it has an ID. That costs holds, and spares the coordinator a second path.

### Figures

Three nodes with TLS and both clients shared four cores of a crowded machine, in an incremental build. One client offered 520 puts of 100 KB a second, and was then given
`--rate 500`. Its neighbour made 1,000 calls a second, half of them writes. Each figure is its p99 over eight seconds, in ms, for reads and for writes.

| | alone | flooded | with the quota | calls of the flood that the nodes got |
| --- | --- | --- | --- | --- |
| first run | 3.6, 4.9 | 11.0, 12.7 | 5.2, 8.6 | 525 a second |
| second run | 3.4, 6.6 | 8.7, 10.7 | 3.6, 6.2 | 524 |
| third run | 5.3, 5.8 | 13.2, 15.7 | 7.4, 8.8 | 505 |

So reads were at 1.1 to 1.4 times their own alone, and writes at 1.0 to 1.8. The flood's generator still ran on those cores. `stratum top` named it after 0.7 to 1.4 s.

Under Kestrel's mix at 40,000 calls a second on five nodes, functions of `metering` and `usage` had 0.35% of a profile's 64,000 samples. With every call under two rates,
the table under a quota of space, and `top` every 2 s, they had 1.1%. That misses what was inlined, and RocksDB's part in counting.
