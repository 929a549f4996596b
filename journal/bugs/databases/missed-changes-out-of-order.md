# After a reconnect, a child's creation was told before its parent's

Found by the customer's list: `zk_missed_changes_out_of_order`.

## How it showed
A client had a persistent watch on `/app/job/ready`, and a recursive one on `/app`. It heard of `/app/job/ready` before `/app/job`.

## Cause
Each watch was caught up by itself. The client's library hands an event to every watcher that covers its node.

## Fix
What all watches of a request have missed is gathered, sorted by zxid, and merged with the events that came meanwhile. Two lasting watches no longer repeat one event.
A request with only one-time watches keeps ZooKeeper's order.

## What is left
A client may spread its watches over several requests, and the protocol does not mark the last.

## Cost
Events wait until the whole request is compared, and are charged to the client meanwhile.

## Tests
`zk_missed_changes_out_of_order`, and `a_persistent_watch_hears_of_its_node_and_that_its_children_changed`.
