# Planned successors, and saved retries

*2027-01-10.* Code: `cluster/cluster/src/map/successors.rs`, `log/meta/src/member/supervisor.rs`, `clients/rust/src/retry_budget.rs`, `clients/go/retry.go`, `clients/python/src/stratum/_routes.py`.
This follows [Leaders leave crowded machines](leaders-leave-crowded-machines.md).

## What the loss of a zone was made of
[On 400 servers](../../runs/four-hundred-servers-with-gateways.md#the-second-answer), 521,000 calls were shed in the 35 s without a zone. We went back to that run's samples and logs.

| | what they show |
| --- | --- |
| **The shedding was not the failover's.** | The servers refused about 220,000 calls a second for as long as the zone was away, at about 22 nodes. Retries got most of those through. |
| **The failover made ten pairs of leaders.** | Before it no machine had two. Handovers had parted four pairs 30 s later, since few followers were under half busy. A matching of 79 leaders to 79 machines existed. |
| **The MetaStore's leader was missed 0.35 s after the shards' were.** | Its idle members first heard of trouble when a sealer's call had passed by two dead ones, and was relayed. The election itself took 0.12 s. |
| **Three of 32 clients' machines had a third of the shed calls.** | One of them had the longest stall of most lost shards. The others' stalls of over 2.5 s were nearly all on a few shards, so we infer that those were the shards' own. |

Wrong guess: that the failover's backlog is shed. One shard with cores to spare served about 60,000 waiting calls, and shed none. Only near its limit does the backlog stand, and count as an overload.

## Who leads next
These are the machines that would get a second leader, on that run's map, if each zone in turn were lost. The first row gives 11 where the run had 10.

| | zone a, of 22 leaders | b, of 25 | c, of 32 |
| --- | --- | --- | --- |
| by the log's number, as before | 11 | 12 | 14 |
| **every node plans for all of a zone's shards, greedily, from the map** | 3 | 1 | 4 |
| the best matching that moves no other leader | 2 | 1 | 4 |

We had turned down "a failover prefers the rack that leads fewest", since shards that fail together choose alike. They need not: each can work out the others' choices.
A chain that lands changes no choice that is left, or few, since the plan had already counted it. The controller could do better, by moving live leaders too, but it must first be elected and take a census, and each move is one more seal with no copy to spare.

Routes name the successor second. So the replica that a client turns to becomes the leader, and the client needs no new routes and no third connection.
The plan counts only when no server reaches the old leader, so it cannot undo the choice for a partial partition. It does not know the shards' loads, or who is down.

With 90 nodes, 45 shards and a frozen zone (`scripts/benchmark lost_zone 90 45 4000`), 7, 9 and 8 nodes then led two shards. Now 1, 1 and 0 do, and none more than before the loss.

## The election
In a cluster of over 64, each member now pings the MetaStore's leader every 50 to 100 ms. With 90 nodes and 16 shards on eight cores of a busy machine, in ms after the freeze, and in turn:

| | a new MetaStore leader | the lost shards' longest stall of writes |
| --- | --- | --- |
| 3c680dcc | 334, 524, 580, 506 | 396, 702, 624, 577 |
| with the pings, and with successors | 251, 232, 203, 232 | 655, 305, 358, 437 |

With 45 shards the longest stalls were 989, 581 and 1,019 ms, and are 403, 1,447 and 573. We kept no logs of the slow one. The machine's load was over 120.
To seal before the election has ended would gain nothing now, and [could lose all reads](a-zone-is-lost.md#the-changes).

## Successes save up retries
A client let 1,024 calls back off at once, and failed the rest. At 32,000 calls a second that is 32 ms of its traffic.

| option | |
| --- | --- |
| A higher limit. | A lasting overload would then be offered several times its load, by every client. |
| A refused read goes to a follower at once. | It doubles a flood, and spread reads [cost more](../../runs/four-hundred-servers-with-gateways.md#what-broke). |
| **Beyond the limit, ten successes pay for one retry, and 16,384 can be saved.** | Kept. A lasting overload gets a tenth more. |

Five nodes shared one core, at 140,000 calls a second, which is about their limit. The leader froze, and for 0.7 s two more. The two clients took turns on one cluster.

| client | the servers refused | the caller saw shed |
| --- | --- | --- |
| 3c680dcc | 146,594; 9,907; 139,869 | 134,693; 5,146; 118,217 |
| with saved retries | 6,133; 46,802; 97,322 | 0; 0; 67,702 |

## The Python client needed no budget, but its routes
Each of its calls holds a thread, and pauses for 32 ms or more after a refusal, so its retries never outnumber the calls that it would have made.
We measured it through a frozen zone instead: 66 nodes, and twelve clients that made 530 calls a second. It asked one contact for routes, waited 5 s for a dead one, and 3 s more before the next. Meanwhile it went back to dead leaders.

| | calls that took over 0.2 s | the last of those, after the freeze |
| --- | --- | --- |
| 3c680dcc | 73 | about 14 s |
| another contact is asked after 0.25 s | 22 | under 3 s |

## On 400 servers
With all of these, [a zone's loss shed nothing](../../runs/four-hundred-servers-with-gateways.md#what-the-changes-did), and left two machines with two leaders. A second zone's, soon after, left ten.

## Not built
- **Room on a shared disk.** To count the neighbours' claims would only refuse the load sooner: three stores of 4.3 GB, each with room to be rewritten, and a reserve, come to 27 GB, on a disk of 24. As it was, the replicas paused and went on.
  Nodes in containers also share no directory in which to leave a claim, and to allocate it would double each store on disk.
- **A route in a refusal.** The second route is now the next leader.
- **Admission of returning nodes.** Logs already take them in one at a time. In that run the refusals after the return came mostly from the same leaders as before it.
