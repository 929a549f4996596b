# The Go and Python clients took a client's certificate for a node's

**Found by** an independent tester (a model). **One case is open.**

## How it showed
An operator's own authority had given a service a certificate that named its host and was good for servers. The service answered at an address that clients dialled, and got their calls.

## Cause
Only the Rust code asked for the unit `stratum-node`.

## Fix
Go asks for it in the handshake, and Python in the tunnel that a client with a revocation list uses.

## What is left
Without a list, grpcio makes Python's connection, and has no hook by which to judge a peer: `python_without_list_takes_client_for_node`.
Channelz shows the certificate only after gRPC has sent the waiting calls. The tunnel for every client would mend it, [at a cost to all of them](clients-outlived-certificates.md#options-not-taken).

## Test
`clients_take_client_for_node`.
