#!/usr/bin/env -S python3 -B
"""Three of five nodes of the last release, which OLD names, are upgraded. The other two die, and an upgraded one's wall clock
is 0.8 s behind. A key has a lease of 5 s, which nobody renews.

Writes go on, so the lease must end too, or a dead client keeps its lock. With CONTROL=1 the clock is right.
"""
import os

import lib.cluster
from lib import STRATUM, need, verdict, wait_for, wire
from lib.compat_clients import Etcd
from lib.false_clocks import ClockedCluster

lib.cluster.STRATUM = need(os.environ.get("OLD"), "OLD must name an earlier release's program")
cluster = ClockedCluster(shards=1)
for node in cluster.nodes[:3]:
    node.entry["argv"][0] = STRATUM
    cluster.kill(node)
    cluster.start(node)
    need(wait_for(lambda: not cluster.unhealthy(), 30), f"{node} is not healthy")
cluster.kill(*cluster.nodes[3:])
cluster.set_wall_clock(cluster.nodes[2], 0 if os.environ.get("CONTROL") else -0.8)
etcd = Etcd(cluster._address(None, "etcd"), timeout=20)
lease = need(wait_for(lambda: etcd.grant(5), 15), "no lease")
need(etcd.call(wire.PUT, wire.field(1, "k") + wire.field(2, "held") + wire.field(3, lease)), "the put failed")
has_ended = wait_for(lambda: b"held" not in (etcd.call(wire.RANGE, wire.field(1, "k")) or b"held"), 35, 0.5)
need(etcd.call(wire.PUT, wire.field(1, "other")), "writes are refused")
verdict([not has_ended and "a lease of 5 s that nobody renews holds its key after 35 s, though writes go on"], "the lease ended")
