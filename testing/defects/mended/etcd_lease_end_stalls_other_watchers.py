#!/usr/bin/env -S python3 -B
"""A lease with 100,000 short keys, under agents/ and tasks/, is revoked. 500 watchers of config/, which has 5,000 keys, have none of them.

Each of those then reads all of that one revision by itself, several times over, on a frontend's thread. So a put to config/ that is
made after the revocation was answered reaches them very late. No one client may hold others up.
With CONTROL=1 the same keys are on 100 leases, which are all revoked.
"""
import os
import time

from lib import Cluster, need, say, verdict
from lib.compat_clients import REVOKE, Etcd, Watches, prefix
from lib.wire import field

KEYS, CONNECTIONS, WATCHES_EACH, DELAY_MAX = 100_000, 50, 10, 5

cluster = Cluster(nodes=3, shards=1)
address = cluster._address(None, "etcd")
etcd = Etcd(cluster._address(cluster.nodes[1], "etcd"), 60)
leases = [etcd.grant(600) for _ in range(100 if os.environ.get("CONTROL") else 1)]
for k, lease in enumerate(leases):
    etcd.put_many([f"{top}/{i:06d}" for top in ("agents", "tasks") for i in range(k, KEYS // 2, len(leases))], lease=lease)
etcd.put_many([f"config/{i}" for i in range(5000)])
streams = [Watches(address, [prefix("config/")] * WATCHES_EACH) for _ in range(CONNECTIONS)]
say("revoking")
for lease in leases:
    need(etcd.call(REVOKE, field(1, lease)) is not None, "the revocation was refused")
say("revoked, and written out")
revision, began = need(etcd.put("config/new"), "an ordinary put was refused"), time.monotonic()
answers = [stream.next(began + 50 - time.monotonic()) for stream in streams for _ in range(WATCHES_EACH)]
delays = sorted(it[0] - began for it in answers if it not in (None, "ended") and revision in it[3])
say(f"{len(delays)} heard of the put", delays and f"after {delays[0]:.1f} to {delays[-1]:.1f} s")
verdict([len(delays) < len(answers) and f"{len(answers) - len(delays)} watchers did not hear of a put within 50 s",
         delays and delays[-1] > DELAY_MAX and f"watchers heard of a put up to {delays[-1]:.0f} s late"], "every watcher heard in time")
