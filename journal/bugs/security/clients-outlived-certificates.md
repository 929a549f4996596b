# The Python and Go clients kept connections past a certificate's end

**Found by** an independent tester (a model) in Python, and by reading in Go.

## Cause
Go checked a connection again only when the node's own certificate ended. Python never did.

## Fix
Go checks again when any certificate of a verified chain ends. Python's tunnel carries nothing after that moment, and every client with TLS now uses it.

## The first fix, which left a gap
Up to 97c10ed1 only a client with a revocation list had the tunnel. Without one, gRPC made the connection, and the client read the node's certificate from channelz once a second.
Channelz has no chain, so it missed an intermediate that ended first. Nor could it [tell a client from a node](clients-took-a-client-for-a-node.md). That code is deleted.

A new connection every few seconds was not taken either. It leaves a window, and costs the nodes a steady load of handshakes.

## Cost
Every program with TLS needs Unix sockets, and a thread and several more files for each node. A get of 100 bytes takes about 0.15 ms more.
These are medians in ms, of three alternating runs with one node on a crowded machine:

| a get of | gRPC's own TLS | the tunnel |
| --- | --- | --- |
| 100 bytes | 0.48, 0.38, 0.49 | 0.54, 0.55, 0.67 |
| 200 KB | 1.14, 1.23, 1.26 | 1.20, 1.28, 1.62 |

## Tests
`python_writes_to_expired_node`, `python_without_list_outlives_intermediate` and `clients_outlive_intermediate`.
