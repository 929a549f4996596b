#!/usr/bin/env -S python3 -B
"""As `expiry_fills_disks`, but the rows are spread over 200 tables with feeds.

Expiry on full disks is paced for each table apart, so together they are hardly paced at all. "Writes cannot fill a quorum's disks":
the namespace and kv must go on. With CONTROL=1 there is one table. Every setting is at its default. It needs root.
"""
import os
import shutil
import time

from lib import Bystander, Cluster, need, say, verdict, wait_for
from lib.wire import field, pipeline, write

DISK_MB, KEY_BYTES, ROWS_A_WRITE, FILL_SECONDS, STALL_MAX = 600, 2000, 150, 45, 3

cluster = Cluster(nodes=3, shards=int(os.environ.get("SHARDS", "1")), disk=("tmpfs", DISK_MB))
TABLES = [f"t{i}" for i in range(1 if os.environ.get("CONTROL") else 200)]
for table in TABLES:
    cluster.ok("PUT", f"/v1/tables/{table}")
    cluster.ok("PUT", f"/v1/tables/{table}/feed?retention_ms=86400000")


def free_mb():
    return [shutil.disk_usage(node.data).free >> 20 for node in cluster.nodes]


tables, rows, deadline = cluster.tables(), 0, time.monotonic() + FILL_SECONDS
while (left := deadline - time.monotonic()) > 0:
    partition, ttl_ms = os.urandom(8), int((left + 5) * 1000)
    keys = (field(1, partition) + field(2, os.urandom(KEY_BYTES)) for _ in range(ROWS_A_WRITE))
    if pipeline(tables, [write(TABLES[rows // ROWS_A_WRITE % len(TABLES)], [field(1, key) + field(3, field(2, ttl_ms)) for key in keys])]):
        rows += ROWS_A_WRITE
    else:
        time.sleep(0.2)
say(f"{rows} rows were taken; free megabytes: {(least := free_mb())}")
bystander = Bystander(cluster, ["namespace", "kv"])
need(wait_for(lambda: not bystander.unserved(), 4), "the namespace and kv are not served before the expiry")
wait_for(lambda: least.__setitem__(slice(None), list(map(min, least, free_mb()))), 40)
stall, room = bystander.stall(), f"the fewest free megabytes were {least}, and now there are {free_mb()}"
verdict([stall > STALL_MAX and f"the namespace or kv took no write for {stall:.0f} s; {room}; status says {cluster.findings()}"],
        f"the longest wait was {stall:.1f} s; {room}")
