# Gateways for etcd's clients

## The problem
A node without a replica copied each etcd connection's bytes to one. A replica's death ended every call and stream on it: with etcd's Go client at 1,000 puts a second, a kill failed the
puts under way with "error reading from server: EOF", and left them in doubt. Each relayed watcher had its own copy of every event made at the replica, and each renewal its own round trip to the expiry leader.

## Where the frontend runs
Only the last option was built.

| option | why not |
| --- | --- |
| Tunnel each gRPC call to the replica's frontend | Rights and tokens would be checked twice, or trusted. A watch stream would keep its state at the replica, which is what dies. |
| Use the serving path's forwarding, and its watch | It has no renewals, no previous values and no progress, and gives a write up when its replica is lost. |
| A second frontend, as etcd's own proxy is | Every rule of watches, locks and elections twice. |
| **One frontend on every node. What it needs of a replica is a value, a *question*** | chosen |

There are 23 questions. The direct route calls their `answer`, and a gateway sends them up [the stream](gateways.md) that ZooKeeper's use, which needed no change.
Locks, elections, logins and the JSON gateway are made of those, and did not change either. At the first run, all but two of the store's tests of the newest format passed through a gateway. Those two count the store's rows.

## A change of replica
[The model](../../../testing/models/src/etcd_gateway.rs) has 71,000 states with one move, and eight weakenings that each break a promise. It is simpler than ZooKeeper's, since the store has a history.

- **A watcher was a cursor already.** Behind, it asks for pages. Level, it lives on its hub. At a gateway that hub is a mirror, fed by one more cursor at the replica, the *follower*.
  After a move the follower replays from the history, once for all watchers. So no replica keeps notices for gateways, and any can take any stream.
- **A topic is subscribed by each request for a page**, and not when its watch is made. A subscription that is sent between a stream's opening and its first call is lost.
- **Every batch says how far the news have come**, so a quiet watch moves on ten times a second, and an old compaction does not end it at the next move.
- **Fragments are cut at the gateway**, from whole pages. A large answer comes down in parts of 64 KiB, by turns with others, and a move throws its parts away.
  One frame of 64 MiB would have looked like a silent replica on a slow link, and been asked for again without end (reasoned).
- **The gateway numbers writes**, in one session of the sessions layer for each client. Unlike a ZooKeeper client, this one gets the first answer of a write that was applied and never answered.
- **After any try is in doubt, a refusal is not passed on.** "No leader" promises that nothing changed, and the old replica may still commit its copy.
- A session keeps 4 MiB of answers, and pushes out lower numbers, even those still on their way. A write that is refused so, and is not in doubt, takes a new number.
- Previous values come down with every event once any watcher at the gateway wants them. A flag for each topic would save bytes, and was not built.

## What a tester found
**A large deletion held up a stream of many watches for seconds, and a compaction then cancelled most of them.** The follower does not tell such a revision. It leaves a gap, and each watcher asks for its own page.
Those of one stream asked in turn: with 2,000 watches and 2 ms to the replica, a put was told after 5.3 s, and 1,213 watches were cancelled. One question now takes about 170 watchers.
The check is `etcd_deletion_cancels_gateways_watches`. A gap that names its keys would spare the others altogether, but a lease's end has no such span.

## Crowds of watchers
The first measurement had 30 watchers of everything take the p99 of 2,000 puts a second from 11 to 140 ms. **Most of that seems to have been a lack of cores**, the client's too: it decodes 60 MB a second, in the process that times the puts.
On two cores for the servers and two for the client, the build before this work had 86 ms. With the client's collector tamed, and before any spacing, it was 61. On eight cores each it was 40 ms with or without the watchers, on a crowded machine.
So the floor was probably met already on idle cores. That was not measured.

An answer costs a node some 50 µs, and an event in it about 1 µs (fitted from two loads). The profile is flat: a fifth is the write, and the rest is the layers between the mailbox and HTTP/2. So answers are spaced, and events were not made cheaper.

| one gateway's share of a core, twice each on a crowded machine | no spacing | 125 µs an answer, rests up to 25 ms |
| --- | --- | --- |
| 100 watchers, 2,000 puts a second | 92%, 86% | 79%, 79% |
| 500 watchers, 400 puts a second | 144%, 133% | 138%, 129% |

That is less than we guessed, since a full node batches by itself. The limit of 25 ms still let 500 streams send 20,000 answers a second, so it is now 100 ms. That change was not measured by itself.

| servers' CPU for each put or renewal, once each on a crowded machine | relays | gateways, before spacing |
| --- | --- | --- |
| no watchers | 378 µs | 359 µs |
| 30 watchers | 689 µs | 562 µs |
| 100 watchers | 1,060 µs | 670 µs |
| 3,000 renewals a second | 366 µs, in 1.9 ms | 197 µs, in 16.5 ms |

Renewals that overlap wait up to 20 ms for each other. A lease lasts seconds, so we took the CPU. At five replicas' own ports, with 600 a second each, that saved only 6%.

## On an idle machine
[The benchmarks](../../runs/benchmarks-before-e705ede9.md#the-etcd-port) have the table, beside etcd 3.7.5. The worst gaps:
- **A put at a light rate takes 5 ms, where etcd takes 1.5** with its log in memory. A steady stream of writes shares rounds that are up to 6 ms apart.
- **A list of 20 MB takes twice as long through a gateway.** Half of the gateway's time is copying and page faults. It decodes the answer and encodes it again; to pass the bytes on would save about a third of its part (from the profile).

## Grants while the MetaStore is down
A node that restarted then could check nobody's rights, and relayed. It now [borrows](../../../cluster/cluster/src/borrowed_grants.rs) the grants and users of a replica's node.
It first waits 4.5 s. Its last process may have confirmed a revocation that the lender has yet to hear of, and that question lasts 4 s. To have lenders pass confirmations on to their borrowers would fail when a lender restarts.

## Real programs, through gateways
- Kubernetes' API server passed its 15 checks through 8 kills and 7 pauses of the gateways' replica. None of 6,854 writes was refused, and the longest took 364 ms.
- Patroni, with `use_proxies`, passed its 5 through 9 kills of gateways, and 2 kills and 2 pauses of the replica. **A first run failed its failover.** There the replica was struck twice in every 24 s,
  and the dead leader's lease of 20 s never ended. A failover gives every lease its TTL anew, as documented, so we take that for the cause. It was not traced further.
- 48 of the scripts of mended bugs passed with every node made to use its gateway, by a patch that is not kept.

## What is not done
- A client of a replica's own node is served directly, so its streams end if that replica is rebuilt. In return it has serializable reads while the shard has no majority.
- An extension whose protocol has no gateway is still relayed. The release that deletes `legacy` must give it one, or drop that.
- A replica charges nobody for a gateway's subscriptions. A stream's watches are still made one at a time, each with a barrier.
