# Callers with no credential had a real client evicted

Found by the customer's list: `strangers_evict_clients`.

## How it showed
Silent calls to `Authenticate` from twelve addresses filled the node's budget. It closed a connection with 5,000 watches, and refused that client's large puts.

## Cause
Each address had a whole client's budget, and eviction went by size alone.

## Fix
A connection is a stranger until it has shown a certificate or a login. Strangers are evicted first, and what they hold counts only against strangers. That holds for the
memory of idle connections too.

## Options not taken
- *One small budget for all without a certificate.* Real clients with passwords have none either.
- *A time limit on calls.* Strangers would open new ones.

## Cost
One more atomic addition when a connection changes by 4 KB, and two uncontended locks for each call with a token and no certificate.

## Tests
The script, and `strangers_give_way_to_those_who_have_logged_in`.
