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

## What is left
The script is still open. On four cores that compilers also used, the storm ended in five runs of five, within 35 s. But in one of them 222 live sessions expired.
The cause was not traced. One guess is that hellos which wait at a relay do not slow expiry, as those at a replica do.
