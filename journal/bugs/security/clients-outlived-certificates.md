# The Python and Go clients kept connections past a certificate's end

**Found by** an independent tester (a model) in Python, and by reading in Go. **One case is open.**

## Cause
Go checked a connection again only when the node's own certificate ended. Python never did.

## Fix
Go checks again when any certificate of a verified chain ends. Python's tunnel, which a client with a revocation list uses, carries nothing after that moment.

Without a list, gRPC makes the connection, and shows the node's certificate only in channelz. The client reads that at most once a second for each node that it calls,
and closes the channel when the certificate has ended. That works with grpcio 1.60.0 and 1.86.1.

## What is left
Channelz has no chain. So such a client misses an intermediate that ends before the certificate that it issued: `python_without_list_outlives_intermediate`.

## Options not taken
- *The tunnel for every client.* It would close that gap. But every program with TLS would need Unix sockets, and a thread and several more files for each node. A forked child would depend on its parent.
- *A new connection every few seconds.* It leaves a window, and costs the nodes a steady load of handshakes.

## Cost
Under 1 ms a second for each node in use. The channelz functions are not in grpcio's public interface, though its own `grpcio-channelz` is built on them.

## Tests
`python_writes_to_expired_node` and `clients_outlive_intermediate`.
