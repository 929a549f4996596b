# A node that was cut off ended etcd clients' watches for good

**Found by** an independent tester (a model). a3b352b3 does not have it.

## How it showed
Of 40 Go clients that had every address and required no leader, 6 to 12 lost their watches while one node of three was cut off.

## Cause
That client gives up at the words "no leader". An open stream already avoided them. Two newer checks came before the stream and did not: that of rights after 30 s of a cut,
and the poll of the clocks for a login, which the client repeats for each stream.

## Fix
Whatever refuses a gRPC `Watch` is reworded as its stream's end is, and so is an unavailable `Authenticate`. A client that requires a leader still gets etcd's words. The JSON gateway is as before.

## Tests
`etcd_cut_off_login_ends_watch` and `etcd_long_cut_off_node_ends_watch`.
