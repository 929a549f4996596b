#!/usr/bin/env -S python3 -B
"""A cluster is founded on 20 nodes. A client writes step n to the key-value store, and once that is answered, to the namespace.
The wall clocks of one store's replicas are 0.2 s ahead. A moment in the middle of that is restored.

backup.md says that a restored namespace and key-value store "share a shard, and agree with each other", whatever the clocks.
From 20 nodes on they have a shard each, so one has steps that came after others which the other lacks. They must be one step apart at most.
With CONTROL=1 the cluster is founded on 19 nodes, with the same wrong clocks.
"""
import datetime
import os
import time

from lib import Cluster, Refused, fail, need, say, verdict, wait_for
from lib.backups import start_backup
from lib.compat_clients import Etcd, Session
from lib.false_clocks import ClockedCluster
from lib.import_sources import attempt
from lib.instance_backups import SMALL

STEPS, AHEAD = 800, 0.2

cluster = ClockedCluster(nodes=19 if os.environ.get("CONTROL") else 20, shards=1, tune=SMALL)
say({shard["id"]: shard["log_servers"] for shard in cluster.status()["shards"]})
for name in cluster.shard()["log_servers"]:
    cluster.set_wall_clock(cluster.node(name), AHEAD)
folder = start_backup(cluster, "--ship-every", "1s")
etcd, session = Etcd(cluster._address(None, "etcd")), Session(cluster._address(None, "zookeeper"))
for step in range(12):  # Until the shards have looked at their clocks again.
    need(etcd.put("warm") and session.make(f"/warm{step}") == 0, "ordinary writes are refused")
    time.sleep(1)
for step in range(STEPS):
    need(etcd.put(f"step{step}") and session.make(f"/step{step}") == 0, "ordinary writes are refused")
    if step == STEPS // 2:
        moment = datetime.datetime.now(datetime.UTC).isoformat(timespec="milliseconds").replace("+00:00", "Z")
    time.sleep(0.01)
cluster.must("backup", "wait")
cluster.shut_down()
try:
    restored = Cluster(second=True, command=("restore", folder, "--at", moment, "--yes"))
except Refused as refusal:
    fail(f"the moment is refused: {refusal}")
in_kv = need(wait_for(lambda: attempt(lambda: Etcd(restored._address(None, "etcd")).count("step")), 20), "the restored store has no step")
session = Session(restored._address(None, "zookeeper"))
in_namespace = sum(session.exists(f"/step{step}") for step in range(STEPS))
outcome = f"the restored key-value store has {in_kv} steps, and the namespace {in_namespace}"
verdict([in_kv - in_namespace not in (0, 1) and outcome], outcome)
