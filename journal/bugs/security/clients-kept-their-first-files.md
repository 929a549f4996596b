# Running clients went by the files that they had started with

Found by an independent tester (a model): `go_client_writes_to_revoked_node`, `go_client_ignores_new_authority` and `python_ignores_renewed_certificate`. Its author found the first in the Rust client too.

## How it showed
Connected Go and Rust clients wrote to a revoked node. Go passed over a list with a byte order mark, and could not connect once the authority was replaced. Python failed once its old certificate was revoked, with the new one in its folder.

## Cause
Each client read some files once, and others only for a new connection. Go's `pem.Decode` skips a block that it cannot read.

## Fix
One rule for all three: a client in use reads its files every second, forgets no revocation, and keeps no connection that the files would now refuse.

- Rust reloads on a thread. Its streams already checked for a change.
- Go checks at each read and write of a connection, and counts the lists' labels as the others do. While a file is broken it makes no new connection, where the others use the last good one.
- Python makes all its channels again after any change, once the key suits the certificate.

In Go and Python a root was also taken for revoked if it had the serial number of something that it had revoked. They now pass over it, as nodes do.

Go's `tls.Config` cannot change its authorities. The usual way round is `InsecureSkipVerify` with a check of one's own. That was rejected: the callback is not told the host if it is an IP address. Instead the client looks up the folder by the config's pool of authorities.

## Cost
Go reads the clock for each read and write of a socket. Rust has a thread for each `Dialer`. In Python a renewal has the calls in flight retried, and a key that does not suit its certificate raises `Invalid` when the client is made.

## Tests
The three scripts, and `a_clients_open_stream_ends_when_its_node_is_revoked`. The root's serial number has no test in Go or Python.
