# A gateway stayed with a replica that could not serve it

Found by the customer's list: `zk_gateway_stays_with_cut_off_replica`, `zk_busy_gateway_drops_writers_at_a_stop`, `etcd_cut_off_replica_costs_short_leases` and `etcd_events_keep_gateway_at_deaf_replica`.

## How it showed
A gateway served nothing while four replicas that it reached served others. Or it left a second too late, for leases of 2 s.

## Cause
A replica had one word for "I am busy" and "I cannot serve", so the gateway took only an offer that had room and could resume. Once it had one, it waited a second for answers that could not come. And any frame passed for a sign of life, so events hid a replica that heard nothing.

## Fix
A replica says whether parting is wanted, needed, or needed at once. A gateway that must go takes any replica that is fit, and room only ranks. It waits for no replica that can answer nothing, and etcd's only for writes.
A replica lives if it acknowledges probes. One whose stream was blocked is shunned for a minute.

## Cost
A gateway that takes a replica which has forgotten its last changes hangs up on its ZooKeeper clients, where it kept them unserved.

## Tests
The scripts, `a_gateway_leaves_a_cut_off_replica_even_for_one_that_has_forgotten_what_it_missed`, `a_gateway_leaves_a_replica_that_cannot_hear_it_though_events_come_and_stays_away`, and the tests of `state.rs`.
