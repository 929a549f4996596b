# A far gateway disconnected short sessions whenever its replica died

Found by an independent tester (a model): `far_gateway_drops_short_sessions_at_a_move`.

## How it showed
At a round trip of 300 ms, an idle session of 6 s was disconnected at each death of the gateway's replica.

## Cause
The gateway opened a link to each replica in turn, asked it, and only then dialled. That took about seven round trips, and the session was given 2 s at any distance.

## Fix
A far gateway keeps its links to all replicas open. When it has lost its own, it asks all at once, and dials each meanwhile. Its clients are kept for six round trips more, up to half of their timeouts.
A renewal is owed for that half at any distance, since the distance may grow while it is.

At first it took the first offer that came. A simulation showed that it then moved a second time, to the replica that it prefers.

## Cost
A far gateway pings each replica once a second, and opens a connection to each at a move. A near one does neither.

## Tests
The script.
