#!/usr/bin/env -S python3 -B
"""Release 0.7.0 (named by OLD) founds a cluster of one, with a ZooKeeper session that has a persistent watch. It is upgraded.

It must start by itself after a reboot, and keep the session and its watch. It must take a second node only after `node allow-growth`.
"""
import os

import lib.cluster
from lib import STRATUM, Cluster, need, verdict, wait_for
from lib.compat_clients import DELETE_NODE, DELETED, Session
from lib.first_node import start_after_reboot
from lib.ops_cluster import grow
from lib.wire import ADD_WATCH, SET_WATCHES2, i32, set_watches2, string

OLD_RELEASE = "97c10ed1"
lib.cluster.STRATUM = os.path.abspath(need(os.environ.get("OLD"), "OLD names no program"))
cluster = Cluster(nodes=1)
lib.cluster.STRATUM = STRATUM
first, address = cluster.nodes[0], cluster._address(None, "zookeeper")
watcher = Session(address)
need(watcher.make("/leader") == watcher.call(ADD_WATCH, string("/leader") + i32(0))[0] == 0, "the watch was refused")
cluster.kill(first)
first.entry["argv"][0] = STRATUM
start_after_reboot(first)
if not wait_for(lambda: not cluster.ailments(), 30):
    verdict(["it did not start by itself"], "")

need(Session(address).call(DELETE_NODE, string("/leader") + i32(-1))[0] == 0, "the deletion was refused")
last_seen, watcher = watcher.zxid, Session(address, resume=watcher)
need(watcher.call(SET_WATCHES2, set_watches2(last_seen, ["/leader"], []))[0] == 0 and watcher.exists("/"), "the session is lost")
refusal = cluster.cli("node", "join", first.entry["http"], "--host", "127.9.9.9", "--data", f"{cluster.root}/joiner", timeout=10)[1]
cluster.must("node", "allow-growth")
grow(cluster)
verdict([(DELETED, "/leader") not in watcher.events and "the watch missed its deletion",
         "allow-growth" not in refusal and f"before `allow-growth`, a join said: {refusal}"], "it grew once it was allowed to")
