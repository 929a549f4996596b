#!/usr/bin/env -S python3 -B
"""A lease with 66,000 keys of 1 KB under jobs/ is revoked. Watches that have few of them, or none, are cancelled as "compacted".

One watches 1,000 of those keys (1 MB of events). The other watches config/, which has 5,000 short keys, and resumes from just before
the revocation, as after a reconnect. Nothing was ever compacted. (KEYS=420000 PADDING=30 shows it with short keys.)
docs/kv.md: a watch is cancelled at a revision with over 64 MiB of events *for it*.
With CONTROL=1 the same keys are on two leases, which are both revoked.
"""
import os
import time

from lib import Cluster, need, say, verdict
from lib.compat_clients import REVOKE, Etcd, Watches, prefix
from lib.wire import field

KEYS, PADDING = int(os.environ.get("KEYS", "66000")), int(os.environ.get("PADDING", "1000"))

cluster = Cluster(nodes=3, shards=1)
address = cluster._address(None, "etcd")
etcd = Etcd(address, 60)
leases = [etcd.grant(600) for _ in range(2 if os.environ.get("CONTROL") else 1)]
for k, lease in enumerate(leases):
    etcd.put_many([f"jobs/{i:06d}" + "x" * PADDING for i in range(k, KEYS, len(leases))], lease=lease)
etcd.put_many([f"config/{i}" for i in range(5000)])
before = need(etcd.put("config/old"), "an ordinary put was refused")
live = Watches(address, [prefix("jobs/000")])
for lease in leases:
    need(etcd.call(REVOKE, field(1, lease)) is not None, "the revocation was refused")
resumed = Watches(address, [prefix("config/") + field(3, before + 1)])


def problem(watch, start, what):
    awaited, deadline = need(etcd.put(f"{start}new"), "an ordinary put was refused"), time.monotonic() + 20
    while (answer := watch.next(deadline - time.monotonic())) not in (None, "ended"):
        say(f"the watch on {start}: {answer[2]}, {len(answer[3])}")
        if answer[2] == "cancelled":
            return f"{what} was cancelled"
        if awaited in answer[3]:
            return None
    return f"{what} did not hear of a later put"


verdict([problem(live, "jobs/000", "a live watch on 1,000 of the lease's keys"),
         problem(resumed, "config/", "a resumed watch on none of the lease's keys")], "both watches went on")
