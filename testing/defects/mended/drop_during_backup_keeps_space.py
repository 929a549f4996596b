#!/usr/bin/env -S python3 -B
"""A table of 300 MB is dropped while the backup's snapshot of its shard is on its way to S3. That upload's view keeps the rows on the
shard's leader. Every replica must give the space back once the snapshot is whole.

With CONTROL=1 it is dropped after that snapshot.
"""
import os
import time
from pathlib import Path

from lib import Cluster, Filler, need, say, verdict, wait_for
from lib.cluster import BASE_PORT
from lib.ops_s3 import S3, Handler


class Slow(Handler):
    def body(self):
        body = super().body()
        time.sleep(len(body) / 8e6)
        return body


s3 = S3(BASE_PORT + 30)
s3.RequestHandlerClass = Slow
cluster = Cluster(nodes=3, disk=("tmpfs", 1500), env={"AWS_ACCESS_KEY_ID": "dummy", "AWS_SECRET_ACCESS_KEY": "dummy"})


def used_mb():
    try:
        return [sum(file.stat().st_size for file in Path(node.data).rglob("*") if file.suffix in (".sst", ".blob")) >> 20 for node in cluster.nodes]
    except FileNotFoundError:
        return used_mb()


filler = Filler(cluster, "t", 400)
need(wait_for(lambda: filler.megabytes() >= 300, 100), "the rows were not written")
filler.stop()
need(wait_for(lambda: min(used_mb()) > 250, 60), "the stores were not flushed")
cluster.must("backup", "start", "s3://backups/one", "--endpoint", s3.endpoint, "--region", "us-east-1")
need(wait_for(lambda: any(len(it) > 4e6 for it in list(s3.objects.values())), 60), "no snapshot began")
if os.environ.get("CONTROL"):
    cluster.must("backup", "wait")
cluster.must("table", "drop", "t", "--yes")
cluster.must("backup", "wait")
say("the snapshot is whole", used_mb())
freed = wait_for(lambda: max(used_mb()) < 30, 120)
verdict([not freed and f"120 s after the snapshot the stores' files have {used_mb()} MB"], f"the stores' files have {used_mb()} MB")
