# With over a second of round trip, no write was taken

Suspected by an independent tester (a model), and reproduced by its author: `far_servers_refuse_writes`, which is the test. At 1.2 s, a3b352b3 took writes and 19faeba8 none.

## Cause
A poll of the time gave its answers one second, and every write waits for a poll.

## Fix
A poll waits twice as long as the last one took, from one second to two. The bounds no longer rest on how long it takes.
The pings' measure of the round trip was of no use, since it stops at half a second.

## Cost
After a cut of over a second, a write may wait a second longer for the poll that was under way. A write still takes a round trip more than at a3b352b3, within the three seconds of a call.
