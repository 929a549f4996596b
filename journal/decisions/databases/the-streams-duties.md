# The gateway's stream takes over TCP's duties

## The problem
Testers found seventeen ways in which 0.8.0's gateways stalled or ended live sessions. The stream had replaced a socket for each client, and had none of what those gave: fairness, bounded frames, flow control, and a sign of life that
large messages cannot hide. The simulated network had no bandwidth, so no test could see it. We gave it some first, and wrote seventeen simulations. All failed.

## The rules
[The model](../../../testing/models/src/gateway_stream.rs) has eight weakenings, each of which breaks a promise.

| rule | without it |
| --- | --- |
| A renewal is control, and never rides with a call. | A beat passes it, and confirms it falsely. |
| The outbox owes it until a later beat is confirmed, on whatever stream. | A move loses it. |
| Parting stops calls, and nothing else. | Renewals are lost, and large answers wait for credit. |
| The words "I am going" and "this client has left" follow their calls. | Answers are lost, or a delegate waits for ever. |
| A pong waits for its renewal to count, unless the expiry leader would make up for it. | The session ends before its client expects. |

A debt lapses once its client must have been sent away. Otherwise a gateway that hops would keep a dead client alive.

## Keeping the socket's queue short
Only the last was built.

| option | why not |
| --- | --- |
| A second connection for control | Its beats say nothing of the first, which may be the one that loses large packets. Small calls would still wait behind megabytes. |
| `TCP_NOTSENT_LOWAT` | It does not bound the queue in a router or a proxy. The socket is made before anybody knows that it is a stream. |
| A fixed window | 128 KB allow 2.6 Mbit/s at 400 ms. And 4 MB are two seconds at 16 Mbit/s. |
| **A window of what the link carries in one and a half round trips and 50 ms** | chosen, and [since narrowed](../../bugs/databases/queues-passed-for-distance.md) |

Each beat is a probe, and so is a frame in every 32 KB. Their acknowledgements are also the sign of life. We had planned to go by confirmed beats alone. But those trail by the replica's distance from the expiry leader, which the gateway cannot know.
So the gateway judges whether it is heard, and the replica whether its renewals count, each by its own least round trip.

## Turns
While the link keeps up, records go straight into the next batch, as before. Only what is left over waits by turns, so a sound network pays nothing for them.
Turns go by the bytes that were sent. A first draft charged a read its whole room of 32 KB, which would have given a thousand idle sessions 60 calls a second beside a flood (reasoned).

A turn is at least one record, so a small call can wait for a write of 1 MB. Pings, renewals and hellos do not.

## Both releases
It needs no format. A replica's first byte says whether it knows probes and parts, and 0.8.0 ignores that byte. With an end of 0.8.0 there is no window, and each batch is one frame.
`gateways_work_with_last_release` checks both ways.

## Distances
`gateway_keeps_sessions_beside_flood_and_faults` floods the link with reads and writes of 1 MB, while the gateway's replica is killed, stopped, paused and cut off. Ten sessions and ten leases keep in touch.
Each row is one run, on a crowded machine.

| link | round trip | timeout | ended | disconnections |
| --- | --- | --- | --- | --- |
| 16 Mbit/s, with 0.8.0 | none added | 10 s | 10 sessions and 9 leases | 30 |
| 16 Mbit/s | none added | 4 s | none | none |
| 1,000 Mbit/s | 2 ms | 4 s | none in three faults. The paused replica did not catch up within a minute, so there was no fourth | none |
| 16 Mbit/s | 160 ms | 10 s | none | 40 |
| 100 Mbit/s | 400 ms | 20 s | none | 30 |

Between far nodes a failover takes over a third of those timeouts, and gateways then hang up, as they are meant to. We did not look for the shortest timeouts that would do.

## Figures
One gateway and five replicas on four crowded cores, twice each in turn. The new build was incremental, which is slower, and 0.8.0 was not. The noise is as large as any difference.

| CPU at the gateway, and at the replicas | 0.8.0 | now |
| --- | --- | --- |
| a small ZooKeeper read, at 100,000 a second | 1.9 and 3.4 µs; 1.8 and 3.8 | 1.4 and 3.6 µs; 1.8 and 3.4 |
| a ZooKeeper read of 1 MB | 1.4 and 2.2 ms; 1.9 and 3.3 | 2.3 and 3.8 ms; 1.9 and 3.1 |
| a small etcd read | 38 and 32 µs; 56 and 39 | 55 and 45 µs; 61 and 49 |
| 1 MB of an etcd list | 2.9 and 3.3 ms; 3.5 and 5.0 | 3.2 and 4.2 ms; 4.3 and 5.3 |

## What is left
- A batch of notices is not cut by client. Replies wait behind it, though pings do not. [Topics that outrun the link are given up](../../bugs/databases/one-watcher-stalled-its-gateway.md).
- Nothing passes a stream's opening, and etcd's has all of the gateway's topics.
- The replica cannot refuse a subscription. Those of its gateways count in its budget, so it refuses other work sooner.
