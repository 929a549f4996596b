#!/usr/bin/env -S python3 -B
"""`instance restore` is reading from a bucket that throttles it, when three of five nodes lose their disks. The operator runs `recover`.
That takes the unfinished instance for a shard that is down, and starts it empty. The restore, which still runs, takes that store for
its own, prints "Restored", and opens the instance with none of its keys.

A restore that succeeds must have the backup's data, and one that cannot must fail.
With CONTROL=1 the three nodes only restart, so there is nothing to recover.
"""
import os
import time

from lib import STRATUM, Cluster, need, say, verdict, wait_for
from lib.cluster import BASE_PORT
from lib.instance_backups import OTHER_PORT, PORT, SMALL, keys, put, store_at
from lib.log_faults import CONTROL
from lib.ops_cluster import at
from lib.ops_s3 import S3, Handler

COUNT = 50
is_throttling, throttled = False, []


class Throttling(Handler):
    def do_GET(self):
        if is_throttling and os.path.exists(f"{builder.data}/stores/s3") and "/s2/end" in self.key():
            throttled.append(self.key())
            return self.reply(503)
        super().do_GET()


bucket = S3(BASE_PORT + 30)
bucket.RequestHandlerClass = Throttling
cluster = Cluster(shards=1, tune=SMALL, env={"AWS_ACCESS_KEY_ID": "dummy", "AWS_SECRET_ACCESS_KEY": "dummy"})
*lost, builder, asked = cluster.nodes
cluster.must("instance", "create", "kv", "staging", "--port", PORT)
store = store_at(asked)
need(all(put(store, f"k{k}") for k in range(COUNT)), "a write was refused")
place = ("s3://backups/one", "--endpoint", bucket.endpoint)
cluster.must("backup", "start", *place, "--ship-every", "300ms")
cluster.must("backup", "wait")
cluster.must("backup", "stop")
is_throttling = True
restore = cluster.spawn(STRATUM, "instance", "restore", "staging", *place, "--to", "old", "--port", OTHER_PORT, *at(asked), output="restore.log")
need(wait_for(lambda: throttled, 40), "the restore was not throttled")
time.sleep(2)
cluster.kill(*lost)
for node in [] if CONTROL else lost:
    node.wipe()
cluster.start(*lost)
time.sleep(2)
code, said = cluster.cli("recover", "--accept-loss", *at(asked), timeout=50)
say(f"recover exits with {code}: {said[-300:]}")
is_throttling = False
wait_for(lambda: restore.poll() is not None, 35)
say(f"restore exits with {restore.poll()}: {cluster.output('restore.log')}")
found = keys(store_at(asked, OTHER_PORT)) if restore.poll() == 0 else None
verdict([found is not None and len(found) < COUNT and f"the restore succeeded with {len(found)} of {COUNT} keys",
         restore.poll() is None and "the restore neither ends nor fails"],
        "the restore has all keys" if found else "the restore did not succeed")
