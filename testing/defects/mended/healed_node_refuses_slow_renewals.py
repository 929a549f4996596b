#!/usr/bin/env -S python3 -B
"""A replica is 140 ms away from its peers, each way. It is cut off for 3 s, and the cut heals. It takes puts again.

For five seconds more it still gives each renewal only 250 ms, so it refuses them all with "no leader", and a client of that node can lose its lease.
With CONTROL=1 there is no cut. It needs root and `nft`, in a network of its own.
"""
import time

from lib import Cluster, need, say, sh, verdict, wait_for
from lib.compat_clients import KEEP_ALIVE, Etcd, first
from lib.log_faults import CONTROL, cut_off, host_of, private_network
from lib.slow_links import slow_peer_port
from lib.wire import field, framed

TTL_SECONDS, DELAY = 8, 0.14

private_network()
cluster = Cluster(nodes=3, shards=1)
sequencer, _, (far, *_) = cluster.roles()
cluster.kill(far)
for node in cluster.nodes:
    slow_peer_port(node, lambda peer, node=node: DELAY * (node is far or peer == host_of(far)))
cluster.start(far)
need(wait_for(lambda: not cluster.unhealthy(), 40), f"{far} is not healthy")
time.sleep(6)
etcd = Etcd(cluster._address(far, "etcd"))
lease = need(etcd.grant(TTL_SECONDS), "no lease")


def renew():
    """The time to live, or None if it is refused."""
    own = Etcd(cluster._address(far, "etcd"))
    stream = own.open(KEEP_ALIVE)
    own.write(stream, framed(field(1, lease)))
    answer = own.read(stream)
    own.hang_up()
    return answer and first(answer, 3)


need(renew(), "an ordinary renewal is refused")
if not CONTROL:
    cut_off(far, [node for node in cluster.nodes if node is not far])
time.sleep(3)
sh("nft", "flush chain ip faults input")
say("the cut heals")
need(wait_for(lambda: etcd.put("a"), 20, 0.05), "the node takes no put")
say("a put is confirmed")
began, refusals = time.monotonic(), 0
while (ttl := renew()) is None and refusals < 30:
    refusals += 1
    time.sleep(0.5)
verdict([refusals > 1 and f"after a confirmed put, {far} refused {refusals} renewals in {time.monotonic() - began:.1f} s; the TTL is now {ttl}"],
        f"{refusals} renewals were refused; the TTL is now {ttl}")
