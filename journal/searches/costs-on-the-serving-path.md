# What one client cost on the serving path

*2027-01-01.* A [second search for costly inputs](costly-inputs.md), after the frontends moved to one pool of workers and to
[forwarding](../decisions/platform/forwarding.md). The machine's load average was 50 to 180 on 32 cores, so the memory figures are rough, and the times rougher.

## Free memory

With 200 busy connections a node grew by 290 to 385 MB, and the other nodes by 130, which is the data written. `smaps` put nearly all of it
in mimalloc's arenas. With no delay before it gives pages back, the node grew by 226 MB, and with four threads by 202. So much of it is
free: the allocator keeps a freed page for a second, and meanwhile each of twenty threads takes fresh ones.

| option | |
| --- | --- |
| always a short delay | Ordinary load would pay for page faults. Not measured. |
| fewer threads for one client | One certificate often stands for a whole fleet. Not built. |
| purge while clients hold much | Built first. It missed large replies, which churn gigabytes and are never many at once. |
| purge when the node outgrows what it has lately needed | Built next. On a busy machine one task could not keep up: 322 MB for calls that are reset at once. |
| **the same, and if that freed much, a short delay for 5 s** | 171 MB for those calls. [`free_memory.rs`](../../stratum/node/src/free_memory.rs) |

We also guessed that the 4,000 requests in flight were the rest, and had a client that holds much [read slowly](../../base/frontend/src/backpressure.rs).
That bounds them, where before only eviction did. It made no difference that we could measure in this case.

## Forwarding

A batch mixed clients, and the replica counted the forwarding node as one client. So a flood of scans through a node held its other clients
for 5.6 s, and got 150 of their calls refused. Now a batch is one client's, clients take turns at the sender, and the replica charges the
client by its name: 49 ms, and no refusal. The price is that many clients with few calls each make many small batches. They still share
a task and a write to the socket. We have not measured that.

A limit on a client's batches in flight would have counted watches, which wait for 2 s. Instead only four of its batches may be *making*
outcomes, or holding some for which the network has no room. In the simulator, 50 batches then hold under 8 MB, and not 48.

A waiting call took ten times what it was charged. An `async fn` keeps room for its argument twice, so each nested timeout doubled the future.
`Host::timeout` is now written by hand, a `FutureSet` knows its size, and a test compares the charge with what the allocator gave. An idle watch
fell from about 20 KB to 7.4, and a flood of small forwarded gets from 566 MB to 87.

## Cold ranges

A brief range now asks RocksDB for cached blocks only. If one is missing, another thread [warms](../decisions/speed/cold-reads.md) it, as for a get. A warm range
costs one more option. A range that is only in the system's page cache pays for a hand-off that it does not need.

Warming a flood of 1 MB rows took a node to 212 threads, each with its own free memory, though only 32 could read at once. We think that
tokio starts a thread whenever none has yet gone idle. Warming now hands each read to one thread, and 91 was the most that we saw.

## A burst that was taken for overload

A test that sends 20,000 calls in one message failed once on a loaded machine. Stopping its process for 10 ms in every 15 made it fail every time.
The calls were stamped with the turn that began them, so one burst looked like work that kept arriving. And the node's own shedding could
begin in the middle of a message. Both are mended. With a sixth to a ninth of a core, writes are still refused in some runs.
That is probably the replica's node shedding, since all four of the test's nodes share one thread.
