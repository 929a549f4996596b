#!/usr/bin/env -S python3 -B
"""An instance of 300 MB is restored into a running cluster whose disks have 500 MB each, and so no room for it by the cluster's own rule.
The command must end, and no disk's reserve may be used up meanwhile.

With CONTROL=1 the disks have 1,500 MB.
"""
import os
import shutil

from lib import STRATUM, Cluster, need, say, verdict, wait_for, wire
from lib.backups import start_backup
from lib.cluster import BASE_PORT

cluster = Cluster(nodes=3, disk=("tmpfs", 1500 if os.environ.get("CONTROL") else 500))
source = Cluster(nodes=1, second=True)
source.must("instance", "create", "kv", "big", "--port", BASE_PORT + 40)
etcd = wire.Grpc((source.nodes[0].entry["host"], BASE_PORT + 40), None, 30)
for key in range(600):
    need(wait_for(lambda key=key: etcd.call(wire.PUT, wire.field(1, f"k{key}") + wire.field(2, os.urandom(500_000))) is not None, 20), "a put failed")
folder = start_backup(source)
source.shut_down()

restore = cluster.spawn(STRATUM, "instance", "restore", "big", folder, "--port", BASE_PORT + 50, output="restore")
free_mb = []


def has_ended():
    free_mb.append(min(shutil.disk_usage(node.data).free >> 20 for node in cluster.nodes))
    return restore.poll() is not None


ended = wait_for(has_ended, 120, pause=0.02)
say(cluster.output("restore"))
verdict([not ended and f"the restore has not ended in 120 s, and status says only {cluster.findings()}",
         min(free_mb) < 25 and f"a disk was down to {min(free_mb)} MB, of a reserve of 100"], "the restore ended, and filled no disk")
