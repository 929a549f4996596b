#!/usr/bin/env -S python3 -B
"""A zone is cut off from the others: three of nine nodes, two of them replicas. Clients still reach all nine. A live client loses a lease of 10 s.

It behaves as etcd's Go client: it renews at a third of the TTL, and half a second after its stream ends it takes the next node of its list.
A cut-off replica does not end a keep-alive stream that is idle, as it ends watches. And however long it, or a relay, has known of the cut,
it holds each renewal for 2 s. docs/kv.md: "A node that has been cut off for 1 s ends its streams, so that clients resume elsewhere."
With CONTROL=1 the three are killed instead. It needs root and `nft`, in a network of its own.
"""
import itertools
import time

from lib import Cluster, in_background, need, say, verdict, wait_for
from lib.compat_clients import KEEP_ALIVE, Etcd, first
from lib.log_faults import CONTROL, cut_off, private_network
from lib.wire import field, framed

TTL_SECONDS = 10

private_network()
cluster = Cluster(nodes=9, shards=1)
cluster.must("shard", "move", "s1", "n1,n2,n3,n4,n5")
sequencer, _, followers = cluster.roles()
zone = [*followers[:2], followers[-1]]
rest = [node for node in cluster.nodes if node not in zone]
etcd, renewals = Etcd(cluster._address(sequencer, "etcd")), []
lease = need(etcd.grant(TTL_SECONDS), "no lease")
need(etcd.put("lock/holder", lease=lease), "no put")


def keep_renewing():
    for node in itertools.cycle(zone + rest):
        try:
            own = Etcd(cluster._address(node, "etcd"))
            stream = own.open(KEEP_ALIVE)
            while True:
                own.write(stream, framed(field(1, lease)))
                own.socket.settimeout(TTL_SECONDS / 3)
                try:
                    while (answer := own.read(stream)) is not None:
                        renewals.append(first(answer, 3))
                    break
                except TimeoutError:
                    pass
        except OSError:
            pass
        say(f"{node} ended the stream")
        time.sleep(0.5)


in_background(keep_renewing)
need(wait_for(lambda: len(renewals) == 3, 20, 0.02), "the lease was not renewed")
say(f"{zone} fail")
for node in zone:
    cluster.kill(node) if CONTROL else cut_off(node, rest)
time.sleep(2 * TTL_SECONDS)
count = Etcd(cluster._address(sequencer, "etcd")).count("lock/")
need(count is not None, "the majority does not serve")
verdict([not count and f"a live client lost a lease of {TTL_SECONDS} s, though six of its nine nodes served all the time"], "it kept its lease")
