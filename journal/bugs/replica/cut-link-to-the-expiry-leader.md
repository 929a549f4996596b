# One cut link stopped renewals, or stopped expiry

Found by the customer's list: `one_cut_link_stops_renewals` and `etcd_log_cut_link_stops_expiry`.

## How it showed
With the link between one replica and the expiry leader cut, clients of that replica lost their leases. On a log without a sequencer, the two ends of the cut deposed each
other by turns, and dead clients kept their locks.

## Cause
A report had one way to the expiry leader. A replica that takes itself for the log's leader deposes an expiry leader that it has not heard for half a second,
and each new term gives every timeout anew.

## Fix
While the expiry leader looks down, a report also goes by way of the other replicas, and a receipt that comes so counts as hearing the leader. A deposed leader drops the
reports that wait at it. If it still takes itself for the log's leader, it has a follower's patience, since on a slow log a receipt takes longer than a leader's.

## A replica that reaches no peer
One that reached an outside log and none of its peers still deposed the leader again and again. It cannot just give up, since it may be the last one alive. So its patience doubles each time that it is deposed, up to 77 s.
If the others then die, it takes over that much later. `a_replica_that_reaches_the_log_and_no_peer_does_not_keep_the_dead_alive` shows it in the simulator.

## Cost
During a cut, each report is sent once for each other replica. The request is new, so replicas of a3b352b3 pass nothing on.

## Tests
Both scripts, and `renewals_go_round_a_cut_link_to_the_expiry_leader`.
