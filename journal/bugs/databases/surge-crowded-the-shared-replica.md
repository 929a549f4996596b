# A surge of reconnections crowded the replica that all gateways shared

Found by the customer's list, which had no script for it.

## How it showed
When ten thousand sessions reconnected at once under load, the namespace's reads had a p99 of up to a second, where 0.7.0's was a tenth of that. If the leader died as well, tens of thousands of calls were given up.

## Cause
Busy gateways share one replica to save CPU. They left it only after it had been slow for 0.4 s, and one a second. So one node took five nodes' surges, and after its death the next one did.

## Fix
A gateway goes back to its own replica as soon as its calls pile up, or it loses the shared one. [The decision](../../decisions/speed/the-namespace-in-a-surge.md) has the figures and the wrong guesses.

## Cost
For 30 s after that, lone calls take up to a sixth more CPU.

## Tests
In simulation, `a_gateway_whose_calls_pile_up_goes_back_to_its_own_replica_and_stays_for_a_while`. The benchmark is the referee's `surge.json`.
