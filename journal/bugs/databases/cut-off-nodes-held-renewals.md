# Nodes that were cut off held renewals until leases ran out

Found by an independent tester (a model).

## How it showed
With three of nine nodes cut off, live clients lost leases of up to 10 s. On etcd they lost none.

## Cause
A replica that was cut off ended its watches, but not an idle keep-alive stream. It then held each renewal for 2 s, however long it had known of the cut.

## Fix
An idle keep-alive stream ends when the cut is found. From then on a renewal waits for 250 ms. It is still tried, so a node whose cut is over serves at once.
A replica that is only slow to read keeps those streams, since renewals need no read.

## Cost
For 5 s after a cut, a renewal that takes over 250 ms fails there. A relay that is cut off still dials for up to 2 s.

## Test
`etcd_cut_off_nodes_hold_renewals`.
