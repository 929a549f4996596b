# The Go and Python clients took a client's certificate for a node's

**Found by** an independent tester (a model).

## How it showed
An operator's own authority had given a service a certificate that named its host and was good for servers. The service answered at an address that clients dialled, and got their calls.

## Cause
Only the Rust code asked for the unit `stratum-node`.

## Fix
Go asks for it in the handshake, and Python in its tunnel.

At first only a client with a revocation list had that tunnel. Without one, grpcio made the connection, and has no hook by which to judge a peer.
Channelz shows the certificate only after gRPC has sent the waiting calls. So now every client with TLS has the tunnel, [at a cost](clients-outlived-certificates.md#cost).

## Tests
`clients_take_client_for_node` and `python_without_list_takes_client_for_node`.
