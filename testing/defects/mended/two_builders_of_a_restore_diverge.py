#!/usr/bin/env -S python3 -B
"""The node that builds a restored shard hangs while it reads the snapshot. The restore fails, is given again, and succeeds with another
builder. The first wakes, finishes its own store, and serves it. Each builder has drawn an era of its own, so the replicas differ.

docs/tables.md: a cursor resumes on any node. The checksum layer is off here, so that lasts. With it on, the replica is found to have
diverged, and rebuilds. With CONTROL=1 the first builder is killed and started again.
"""
import os
import signal
import time

from lib import Cluster, need, ops_s3, say, verdict, wait_for
from lib.cluster import BASE_PORT
from lib.instance_backups import SMALL
from lib.ops_cluster import at, row

reads = 0


class Pausing(ops_s3.Handler):
    def do_GET(self):
        global reads
        if "/s1/rows/" in self.key() and (reads := reads + 1) == 2:  # The first is the command's own check.
            builder.send(signal.SIGSTOP)
        super().do_GET()


s3 = ops_s3.S3(BASE_PORT + 39)
s3.RequestHandlerClass = Pausing
place = ("s3://bucket/p", "--endpoint", s3.endpoint)
cluster = Cluster(shards=1, tune=SMALL, env={"AWS_ACCESS_KEY_ID": "a", "AWS_SECRET_ACCESS_KEY": "b", "AWS_REGION": "x"})
first, builder = cluster.nodes[:2]
cluster.must("layer", "disable", "checksum")
cluster.must("table", "create", "t")
cluster.must("table", "feed", "t")
cluster.must("backup", "start", *place, "--ship-every", "300ms")
restore = ("restore", *place, "--at", cluster.must("backup", "wait"), *at(first), "--nodes", 5)
cluster.kill(*cluster.nodes)
for node in cluster.nodes:
    node.wipe()
cluster.start(*cluster.nodes)
need(wait_for(lambda: all(cluster.http("GET", "/healthz", node=node)[0] for node in cluster.nodes), 30), "the nodes do not start")
need(cluster.cli(*restore, timeout=20)[0] != 0, "the restore was not cut short")
cluster.must(*restore)
cluster.ok("PUT", row(1), {"v": 1})
cursor = cluster.must("table", "watch", "t", "--once", *at(first, "table")).split()[-1]
if os.environ.get("CONTROL"):
    cluster.kill(builder)
    cluster.start(builder)
builder.send(signal.SIGCONT)
need(wait_for(lambda: not cluster.unhealthy(), 20), "health does not return")
time.sleep(5)
cluster.must("shard", "seal", "s1", "--sequencer", builder)
code, said = cluster.cli("table", "watch", "t", "--once", "--after", cursor, *at(builder, "table"))
cluster.must("layer", "enable", "checksum")
say(verified := cluster.cli("shard", "verify")[1])
verdict([code and f"{builder} refuses a fresh cursor: {said}", "DIVERGED" in verified and "the replicas differ"], "the replicas agree")
