# Sessions that came back together were dropped

Found by an independent tester (a model).

## How it showed
100 sessions with 20 recursive watches each had missed 20,000 creations. They were dropped 134 times.

## Cause
[To sort what a request's watches have missed](missed-changes-out-of-order.md), each connection kept one watch's list while the next waited to be compared. All lists grew together, and none could be sent.

## Fix
A connection keeps more than 16 KB of them only in its client's one turn. A list that would take it past that is dropped, and made again from the same view in that turn. The last watch's list is sent at once, and needs none.

To take the turn at the start is simpler. But a crowd that has missed little would then have newer and newer views, and could not share one walk of a large tree.

## Cost
One watch of such a request is compared twice, and a client's large requests go one at a time.

## Tests
`zk_missed_events_overfill_budget`.
