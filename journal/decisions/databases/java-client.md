# The Java client

## The problem
Most of the services that use ZooKeeper are in Java, and had no client for tables. A plain gRPC stub has no routing, no batches, and no session, so its retries can take effect twice.

## The choices
| question | choice | why not the other |
| --- | --- | --- |
| blocking or futures | Futures inside, and blocking calls on top. Three calls also return their future. | Java 17 has no virtual threads, so blocking alone would need a thread for each call in a batch. |
| locks or one thread | One thread has all links' state, and gRPC calls back on it. | gRPC may call back inside `cancel`, and a failed attempt goes on to another link, so locks could deadlock. |
| where a caller's stages run | On the common pool. | One that blocks on the client's thread would stop every call, its own too. |
| keys | A `Key` of two `ByteString`s, which each mutation has. | With a partition and a sort key as arguments, every call needs a form for text and one for bytes. |
| certificates that change | All connections are closed, and calls retry. | Go checks each read and write of a socket. gRPC's Java transport has no public hook there, and changes are rare. |
| the protocol's classes | Maven makes them from `table.proto`. | A copy can go stale. The price is that the client is installed from a checkout. |

These were reasoned, and not built both ways.

## What Java needed that the others did not
- It encodes half of a surrogate pair as `?`, so two keys could become one. Such text is refused.
- Its numbers are signed, so a negative token or count would be a huge one. Those are refused, and hashes are compared unsigned.
- A channel that has failed waits for up to two minutes before it dials again, with no public setting. The client replaces it.
- Its trust manager takes an expired certificate for an anchor. Those are left out.
- It cannot see a long message leave. So a silent node gets a second more for each 256 KB that was sent since it was last heard.

## Figures
One thread kept 1,024 calls under way, a tenth of them puts, against five nodes. They shared 14 cores of a very busy machine. In three rounds of 3 s, while the compiler warmed up, it made 41,000, 78,000 and 101,000 calls a second, and none failed.

## What is left
It does not end a stream that brings only late replies, as the Rust and Go clients do. The scripts in `testing/defects` that try odd certificates on the Go and Python clients do not try it.
