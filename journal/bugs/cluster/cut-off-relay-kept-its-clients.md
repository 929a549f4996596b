# A relay that was cut off kept its clients until they had lost their locks

Found by the customer's list: `zk_cut_off_relay_keeps_client` and `etcd_cut_off_relay_keeps_client`.

## How it showed
Its connections stayed open and silent for 10 s, until TCP gave up.

## Cause
A relay closed its tunnels only if it could reach a better replica.

## Fix
It has a replica's rule: if most replicas are silent for a quarter of a second, it closes its tunnels to those. Replicas that refuse connections, or answer that they cannot serve, are no sign of a cut.

## Options not taken
- *Close whenever the replica fails its check.* Each long failover would become a storm.

## Cost
A node that relays pings its replica as any watched peer.

## Tests
Both scripts.
