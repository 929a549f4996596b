#!/usr/bin/env -S python3 -B
"""One node, the sequencer, loses the packets over 1,400 bytes that its peers send to it, as with a wrong MTU. One row of 4 KB is
then written through each of them.

Its pings and its own records pass, so nobody calls it down, and nothing fails over. The writes that the others forward to it wait
behind the large ones. The other four are healthy: within 20 s they must take writes again, large ones too.
With CONTROL=1 the node loses all packets from them.
"""
from lib.log_faults import CONTROL, drop, host_of, private_network, write_for

private_network()
from lib import Cluster, verdict, wait_for

cluster = Cluster()
cluster.ok("PUT", "/v1/tables/bystander")
sequencer, _, _ = cluster.roles()
others = [node for node in cluster.nodes if node != sequencer]
write_for(cluster, 2, others[0])

peers = ", ".join(map(host_of, others))
drop(f"ip daddr {host_of(sequencer)} ip saddr {{ {peers} }} {'' if CONTROL else 'meta length > 1400'}")


def all_write():
    return all(cluster.http("PUT", "/v1/tables/bystander/rows/large/s", {"v": "x" * 4000}, node=node, timeout=3)[0] == 200 for node in others)


verdict([not wait_for(all_write, 20) and f"for 20 s {others} take no large write, and {sequencer} stays the sequencer"], "the others serve")
