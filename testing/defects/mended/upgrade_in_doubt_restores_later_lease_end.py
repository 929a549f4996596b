#!/usr/bin/env -S python3 -B
"""Three of five nodes of the last release, which OLD names, are upgraded, with a backup running. A key has a lease of 20 s. The
other two die, and an upgraded one restarts with its wall clock an hour behind. The key is still there. Then its lease ends.

docs/backup.md: a restore is as the shard was at the moment, or else is refused.
So it must have the key. With CONTROL=1 the clock is right.
"""
import os
import time

import lib.cluster
from lib import STRATUM, need, verdict, wait_for, wire
from lib.backups import quiet_moment, restore, start_backup
from lib.compat_clients import Etcd
from lib.false_clocks import ClockedCluster


def has_key(cluster, node=None):
    return b"precious" in need(wait_for(lambda: cluster.etcd(node).call(wire.RANGE, wire.field(1, "k")), 15), "a read failed")


lib.cluster.STRATUM = need(os.environ.get("OLD"), "OLD must name an earlier release's program")
cluster = ClockedCluster(shards=1)
folder = start_backup(cluster, "--ship-every", "1s")
right, _, (wrong, *dead) = cluster.roles()
living = [node for node in cluster.nodes if node not in dead[:2]]
lib.cluster.STRATUM = STRATUM
for node in cluster.nodes:
    node.entry["argv"][0] = STRATUM
for node in living:
    cluster.kill(node)
    cluster.start(node)
    need(wait_for(lambda: not cluster.unhealthy(), 30), f"{node} is not healthy")
etcd = Etcd(cluster._address(right, "etcd"), timeout=20)
lease = need(etcd.grant(20), "no lease")
need(etcd.call(wire.PUT, wire.field(1, "k") + wire.field(2, "precious") + wire.field(3, lease)), "the put failed")
time.sleep(2)
cluster.kill(*dead[:2], wrong)
cluster.set_wall_clock(wrong, 0 if os.environ.get("CONTROL") else -3600)
time.sleep(33)
moment = quiet_moment()
cluster.start(wrong)
need(wait_for(lambda: not cluster.unhealthy(*living), 30), f"{wrong} is not healthy")
need(has_key(cluster, right), "the key went in the outage")
wait_for(lambda: not has_key(cluster, right), 28)
cluster.set_wall_clock(wrong, 0)
cluster.start(*dead[:2])
need(wait_for(lambda: not cluster.unhealthy(), 30), "health does not return")
restored = restore(cluster, folder, moment)
verdict([restored and not has_key(restored) and "the restore lacks a key that was there both before and after its moment"],
        "it is as it was" if restored else "the moment is refused")
