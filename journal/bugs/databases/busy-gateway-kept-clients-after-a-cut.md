# A busy node kept its clients for seconds after it was cut off

Found by the customer's list.

## How it showed
Under load, a node that was cut off kept its clients for up to 3.8 s, where two are promised.

## Cause
A gateway took itself for cut off once most replicas were silent. A node that is short of cores waits up to eight times as long to find a peer silent, so that it starts no failover in vain.
In the simulator such a gateway took 3.1 s. The runs that gave that figure were not repeated, so they may have had other causes too.

## Fix
A gateway that has had no confirmation for four ticks, and hears nothing from another node, pings all replicas. It is cut off once *every* one has owed its pong for a second and five round trips, whatever its load.
With most in place of all, an overload would have sent clients away.

## What is left
A gateway that has had no client does not know its distance, and still takes three seconds to refuse its first one.

## Tests
`a_gateway_that_is_short_of_cores_sends_its_clients_away_within_two_seconds_of_a_cut`.
