# In a graceful stop, writes took effect and got no answer

Found by the customer's list: `zk_sigterm_drops_answers` and `etcd_relay_drops_answers_on_sigterm`.

## How it showed
Sessions that pipelined lost answers in most stops. Through a relay, nearly every busy client lost one.

## Cause
A refused write ended a ZooKeeper connection, and the answers before it were dropped with the buffer. A relay passed requests on until its process ended.
It also dropped the answers in flight when a request could not be written.

## Fix
A connection that ends because its replica is unavailable sends what it has. A relay that is stopping passes no more requests on, and asks its replica three times, 25 ms apart,
to outwait the writes that it has. Then it closes, or else after 750 ms. Both then read until the client closes, since unread input turns a close into a reset.

## Options not taken
- *Always wait 750 ms.* That was the first fix. An independent tester (a model) showed that it swallowed 69 writes of a client that sent 100 a second: `stopping_relay_swallows_requests`.
- *Half-close the tunnel.* Frontends take that for a client that has left, and drop its queued writes.
- *Tell the frontend to drain the connection.* It would be exact and quicker, but needs a new request, and a way to drain in each of three protocols.

## Cost
A busy client of a stopping relay waits about 100 ms for its lost connection, and is not told that its last request had no effect. A write that takes over 750 ms still loses
its answer, as one does at a replica after a second. So may one that reaches the replica's queue only after the last round.

## Tests
All three scripts.
