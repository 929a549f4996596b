# The Python client trusted a revoked node

Found by the customer's list: `python_trusts_revoked_node`.

## How it showed
It sent a row to a node whose certificate was on the `ca.crl` of its own folder.

## Cause
It never read the list. grpcio (1.86) takes no revocation list, has no hook for verifying a peer, and does not show a client the server's certificate.

## Fix
The client reads the lists when it is made, and every second while it is in use. Once they hold anything, Python's `ssl` module makes each connection and the client checks its chain.
gRPC reaches that connection through a Unix socket in a private folder. A new revocation closes every connection. No client is made from a list that cannot be read, and one that runs keeps what it has read.

## Options not taken
- *Refusing a folder that has a list.* Every Python program would stop at the cluster's first revocation.
- *Checking the node on a connection of its own.* Whoever is on the path lets the check through, and answers the real connection.
- *The socket for every client.* Programs with no list would need a temporary folder too.

## Cost
A dependency on `cryptography`. A client with a list has a thread for each node, and needs Unix sockets and a temporary folder. Writes under way when a revocation arrives are sent again under their IDs.

## Tests
The script, which now also has a list that names another certificate, a list that comes while the client is connected, and an empty file. It gave no verdict in CI, where pip has no network inside a script's namespace, so `scripts/setup test` installs the client beforehand.
