# Every read was refused between nodes that were over 0.7 s apart

Found by an independent tester (a model).

## How it showed
`far_nodes_refuse_all_reads`, which is its test. With 0.8 s of round trip, writes went on, and no linearizable read did.

## Cause
A round of the barrier ended after 700 ms and dropped its calls, so no answer ever counted.

## Fix
If a majority seems up, the round asks again and keeps the first calls, for 700 ms more. Each server counts once. All calls are sent after the round began, so the quorum is the same.
A longer wait alone was not taken, since a lost call would then cost more.

## Cost
A read whose servers answer pings and nothing else is refused up to 700 ms later. Past 1.4 s of round trip, reads are still refused.
