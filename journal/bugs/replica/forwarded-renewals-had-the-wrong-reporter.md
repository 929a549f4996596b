# Forwarded renewals were credited to the forwarder

Found by an independent tester (a model), by reading.

## How it showed
In the simulator: a replica is cut from the expiry leader, answers a ping, and fails before it has reported that. The client's session ends before its timeout has passed since the ping.

## Cause
When a replica falls silent, the leader renews what it had reported. But a report that went round a cut counted as the forwarder's, which had not failed.

## Fix
From format 5 on, a report names the replica that made it, and that replica's incarnation. The leader cannot see a restart across a cut, so it goes by that too.

## Cost
Two new messages. Until a shard has format 5, a leader may not know them, and the bug remains.

## Test
`a_renewal_counts_though_its_node_is_cut_from_the_expiry_leader_and_then_fails`.
