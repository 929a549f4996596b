# A ping was answered, and lost with its node

Found by the customer's list: `zk_answered_ping_not_counted`.

## How it showed
A follower was paused just after a pong. The session of 12 s had expired 10.5 s later.

## Cause
A ping is answered at once, and reported up to 200 ms later. So the timeout ran from the ping before.

## Fix
The expiry leader notes which replica last reported each session. When a replica has not reported for a second, or has restarted, its sessions count as heard at that moment, once.
Leases need none of this, since their renewals are answered after the receipt.

## Options not taken
- *Hold each pong until its receipt.* Clients with short timeouts would disconnect in each failover.
- *Restart all timeouts when a replica falls silent.* A node that keeps failing would keep every dead client alive.

## What is left
A new expiry leader learns where a session is from its next ping. If that very ping is lost, the timeout runs from the start of the term.

## Cost
If a client dies and then its node fails, the session's timeout runs from about a second after the node's failure.

## Tests
The script, and `a_renewal_counts_though_its_node_fails_before_reporting_it`.
