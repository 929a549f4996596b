Replaced by [gateways for ZooKeeper's clients](../databases/gateways.md) and [for etcd's](../databases/etcd-gateways.md). Relays serve only until format 8 is final.

# Every node takes ZooKeeper and etcd clients

## The problem
Those ports were open only beside a replica. A move closed them on a healthy node, and a client with three addresses lost its lock when one of the three stopped.

## Options
| option | verdict |
| --- | --- |
| A frontend on every node, fed by one stream of events | It would spare the replicas the connections. But a read and its watch are one step under one lock, and would need a protocol. Not built. |
| Pass the raw bytes, TLS and all, to a replica's client port | The replica's certificate does not name the node that was dialled, and the client's address is lost. |
| Carry all connections as messages on the links between nodes | It batches. But links may lose messages, so each connection would need its own order and window. |
| **A connection of its own to the replica's port for peers** | Chosen. TCP gives order and backpressure, and the peers' handshake shows who vouches for the client. |

The replica's frontend gets the connection through its listener, with the client's principal and address. So its checks of rights, quotas and budgets are the same code as ever.

## Which replica
A random one for each connection would have every node talk to every replica. So nodes are dealt out to replicas, and each checks its own once a second while it relays anything.
It closes its connections only if another replica passes the same check, or an overload would become a storm of reconnects.

A replica could pass a barrier before it takes a tunnel. But in a storm that would turn away the very sessions that need renewing.

**A wrong guess** was that the check each second would be enough. A replica that is cut off hangs up in time for its clients to move, and the relay took them straight back there, in 32 seeds of 32.
New connections now share a quick vetting of the first choice, which holds for 300 ms.

## What it costs
On 20b427b9: ten nodes on ten cores of a busy machine, 500 ZooKeeper sessions, 20,000 ops/s of which a tenth are sets. Three runs each, in turn.

| | read p50, ms | read p99 | write p99 | cores |
| --- | --- | --- | --- | --- |
| to the five replicas | 1.4 to 1.9 | 3.2 to 4.9 | 6.4 to 8.2 | 2.8 to 3.1 |
| through five relays | 2.7 to 3.0 | 5.3 to 6.2 | 8.4 to 9.6 | 1.3 to 1.4 at the relays, besides the replicas' |

That is 65 µs an operation at the relay, which batches nothing. With 15,000 sessions and 5,000 ops/s, the read p99 was 3.8 ms against 3.4.
So a relay keeps a client alive, and busy clients should still be given the replicas. If they cannot be, the first or the third option is the next step.

## Under faults
On 6c36c60d, one run each. With 15,000 sessions through five relays, two replicas were killed, and all sessions were back after 0.7 s. A paused replica held its clients for 3.1 s.
The peers' own failure detector knows that sooner, and is used only while dialling, since a false alarm would close thousands of connections.
`failover.json` passed on 50 nodes, of which 45 relayed. Before the first landing, the audit's `backup`, `moves` and `forwarders` held on named instances, with 3.9 million operations.
