# In a graceful stop, writes took effect and got no answer

Found by the customer's list: `zk_sigterm_drops_answers` and `etcd_relay_drops_answers_on_sigterm`.

## How it showed
Sessions that pipelined lost answers in most stops. Through a relay, nearly every busy client lost one.

## Cause
A refused write ended a ZooKeeper connection, and the answers before it were dropped with the buffer. A relay passed requests on until its process ended.
It also dropped the answers in flight when a request could not be written.

## Fix
A connection that ends because its replica is unavailable sends what it has. A relay that is stopping passes no more requests on, and closes each connection 750 ms after
its last one. Both then read until the client closes, since unread input turns a close into a reset.

## Options not taken
- *Half-close the tunnel.* Frontends take that for a client that has left, and drop its queued writes.
- *Tell the frontend to drain the connection.* It would be exact and quicker, but needs a new request, and a way to drain in each of three protocols.

## Cost
A busy client of a stopping relay waits 750 ms for its lost connection, and is not told that its last request had no effect. A write that takes longer than that still loses
its answer, as one does at a replica after a second.

## Tests
Both scripts.
