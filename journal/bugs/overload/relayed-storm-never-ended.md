# A storm of reconnects through relays never ended

Found by the customer's list: `relayed_storm_never_ends`.

## How it showed
On four cores, 40,000 relayed sessions were still unconnected a minute after the replicas had restarted.

## Cause
Each dial bound a port of its own before it connected. The tester measured 2 to 3 ms for that once thousands were in use. Relays also dialled for clients that had given up,
and each such tunnel left a port waiting.

## Fix
Dials set `IP_BIND_ADDRESS_NO_PORT`. A client that has closed its side is dialled for only if it need not wait for its turn.

## Options not taken
- *Never dial for a client that has closed its side.* Callers of four-letter words do that, and then read.

## Cost
`base/host` uses `nix`, since `rustix` lacks that option. In a storm, a relayed `echo ruok | nc` may get no answer.

## Tests
`a_dial_from_a_given_address_reserves_no_port`. The script shows the bug only on a few cores, so run it under `taskset`.

## Live sessions still expired
After that fix the storm ended within 35 s on four busy cores. But 222 live sessions expired in one run of five, and later 31 in one of two.

A hello whose client had left by the time it was read renewed nothing. And a hello that a relay passed on for a client that had given up did not count as a backlog, so the replicas,
which had little to do, counted silence at full speed. Now each hello that goes unanswered renews its session, and is [a backlog of its client](one-client-delayed-all-expiry.md).
The two were not measured apart. `zk_abandoned_hello_renews_nothing` shows the first without a storm.

The cost is that timeouts run slowly while more than eight clients keep trying a full port with live sessions. A message from the relay that it is behind was not needed.

With that, no session expired in ten runs on four busy cores. Without it some did in two runs of nine, so the script alone is weak evidence. The storm lasts as long as before:
15 to 55 s on those cores, of the 60 s that the script allows. So it runs alone, on a large machine.
