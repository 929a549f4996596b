# Named instances

## The problem
The namespace and the etcd store shared one shard, and so one apply thread and one fate. It took 87,000 sets a second on ten cores, and no server could add to that.
Two Kubernetes clusters could not share it either, since each compacts the other's history.

Every shard already runs the whole stack. So an instance is only a shard whose purpose names it, and a `Served` that is tied to that shard. No key, command or state machine changed.

## Names and ports
| option | verdict |
| --- | --- |
| One register that maps names to shards | One swap checks name and port. But it is a second truth beside the shard's record, which backups and `recover` would both have to keep in step. |
| Find or make by purpose, as for a bare log | That relies on makers taking IDs in order. A restore must claim an ID with a chain that starts late, and so breaks the order. |
| **A stage in the shard's record** | Chosen. Write it as preparing, read the map afresh, drop the rivals or give way, and then open it. |

The stage was needed anyway: a new shard has leases on until it is switched, and a restored one has no store for a while. Status, health checks and backups pass over a shard that is preparing.
If both rivals gave way, racing commands could all fail. So the highest ID wins, which also lets a repeat replace a command that died.

One port number for all nodes fails under `stratum up`. A port by each node's rank on its host changes when a node joins. So the record holds an offset from each node's own port.
It also lets a restored cluster run beside the original.

Taking the first label of any TLS name was rejected. An instance called `kafka` would capture the clients of a host called `kafka`, and the clients of a dropped one would get the default's data.
The second label must be `stratum-instance`, and an unknown first one is refused.

## Rights
A grant with no table's name covers all tables. Putting the instance in that field would have made every existing `kv` grant cover all new instances.
So a grant is on `kv/NAME`, and a connection's permit renames the database. Neither frontend's checks changed, and etcd's roles stay with the default.

## The default store of a large cluster
A node that had heard of the home shard, and not yet of the store's own, would have served an empty store from the home shard. So the choice is in the record that the cluster is founded with.
Tried on processes: restores from 5 nodes to 20 and back, an upgrade of 20 nodes of a142a9c6, and three foundings killed before that shard was made. The keys were always there, or the port stayed shut until `init` was repeated.

## Dropping
No shard had ever been deleted. Its record now stays as a tombstone, and its log is trimmed past every possible segment.

**A bug that the simulator found**, in one seed of 120. The first version also forgot the log's copies in memory. A sequencer that had erased its log then answered a late seal with the commit point on its disk, which lags.
The seal believed it, and a server that had not heard of the drop reported lost entries, and stayed unhealthy. The copies now stay in memory.

## Balancing: a wrong guess
Named instances were first left to the balancer, since a move now costs only a reconnect. Then one of two Kubernetes suites failed a test on a healthy cluster:
30 s after an operator's move, a balancing move closed a connection with a transaction in flight. They are now anchored, as the home shard is. The price is that added servers get instances only by `stratum shard move`.
On 6c36c60d both suites passed all 15 tests side by side, one of them wholly through relays.

## Measured
`testing/promises/instances_apart.py` on 20b427b9, with data in memory, on 14 cores of a machine that was busy otherwise. Each instance has five nodes on two cores, and is offered 100,000 sets a second.
The p99s are of the worst of three instances that take 2,000 ops/s each, for reads and writes in ms.

| run | one, sets/s | four | p99, undisturbed | beside a flood | beside a halt |
| --- | --- | --- | --- | --- | --- |
| 1 | 50,200 | 192,500 (3.8×) | 3.6, 7.0 | 4.0, 8.1 | 4.0, 8.1 |
| 2 | 50,800 | 220,700 (4.3×) | 4.0, 8.6 | **6.9**, 14.6 | **11.1**, 14.0 |
| 3 | 51,200 | 195,900 (3.8×) | 4.5, 9.0 | **5.7**, 11.3 | 4.3, 6.8 |

So two runs of three missed the 5 ms for reads. The instances shared no core, but their four referees did. It has not been run on an idle machine.

With all four on the same five nodes and eight cores (`TOGETHER=1`), one took all 100,000 that it was offered, and four took 204,000 to 240,000.
A flood of 40,000 left the others at 4.7 and 8.0 ms. **One of 100,000 raised them to 22 and 33 ms.** The guess was that all referees counted as one client, since they had one address.
With another address for the flood it was no better: 28 and 48 ms. The cause was not found. Five processes were competing for full cores.
