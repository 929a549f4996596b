# A far gateway found no replica

Found by the customer's list: `etcd_far_gateway_keeps_hung_replica` and `etcd_far_gateway_refuses_first_calls`.

## How it showed
At a round trip of 160 ms a gateway never left a hung replica. At 400 ms it refused each call that came after a pause.

## Cause
Each replica had 300 ms for an offer that takes two round trips.

The simulation then showed one more cause. A peer passes for silent until its first pong on a new connection, which takes five round trips. So a far gateway took itself for cut off as soon as it looked, even while its stream was sound.

## Fix
After 300 ms the next replica is asked as well, and late offers count. The stream's other waits add its measured round trip. A gateway is cut off only while it needs a replica.

## Cost
A gateway that was idle, and is cut off, takes three seconds to say so to its first client. It took under one.

## Tests
The scripts, `a_far_gateway_answers_its_first_call_and_leaves_a_hung_replica` and `a_session_outlives_a_hung_replica_at_any_distance_with_the_timeout_that_the_manual_gives`.
