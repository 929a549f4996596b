#!/usr/bin/env -S python3 -B
"""O13, O14: a backup goes on through a rolling upgrade from OLD (the last release), under load, and has no hole.

This build restores its end. The old build restores a moment from before the upgrade, and refuses the end.
AT_ONCE=1 is for 0.7.0: all nodes are stopped for the upgrade, and the backup goes over from moments to points.
"""
import os
import time

from common import SMALL, STRATUM, Cluster, Load, await_health, clusters, need, restart, say, verdict, wait_for

OLD = clusters.STRATUM = os.path.abspath(need(os.environ.get("OLD"), "set OLD to the program of the last release"))
cluster = Cluster(shards=2, tune=SMALL)
cluster.ok("PUT", "/v1/tables/t")
cluster.must("backup", "start", folder := f"{cluster.root}/backup", "--ship-every", "1s", "--snapshot-every", "10s")


def saved(value):
    """Writes it, and gives a moment of the backup that has it."""
    cluster.ok("PUT", "/v1/tables/t/rows/p/s", {"v": value})
    code, said = cluster.cli("backup", "wait", "--timeout", "50s")
    need(code == 0, said)
    return said.split()[-1]


def restored(program, moment, port):
    clusters.STRATUM, port = program, clusters.BASE_PORT + port
    cluster.spawn(program, "restore", folder, "--at", moment, "--nodes", 1, "--dir", f"{cluster.dir}{port}", "--base-port", port, output=f"restore{port}.log")
    read = lambda: cluster.cli("table", "--node", f"127.0.0.1:{port + 1}", "--timeout", 3, "get", "t", "p", "s")[1]
    wait_for(lambda: "v=" in read(), 60)
    return read()


load, before = Load(cluster, pause=0.05), saved("before")
time.sleep(3)  # A restore reads one round of the log past its moment.
if AT_ONCE := os.environ.get("AT_ONCE"):
    clusters.STRATUM = STRATUM
    cluster.upgrade_at_once(*cluster.nodes)
    clusters.STRATUM = OLD
for node in [] if AT_ONCE else cluster.nodes:
    restart(node, STRATUM)
    await_health(cluster)
    time.sleep(2)
time.sleep(12)  # Longer than a shard waits before it raises its format.
load.stop()
after = saved("after")
cluster.shut_down()

code, verified = cluster.cli("backup", "verify", folder)
clusters.STRATUM = STRATUM
say(verified, windows := cluster.cli("backup", "list", folder)[1])
verdict([(code == 0 or "newer release" not in verified) and f"the old build says: {verified}",
         windows.count("Restorable from") != 1 and f"there is a hole: {windows}",
         "v=before" not in restored(OLD, before, 10) and "the old build does not restore a moment from before the upgrade",
         "v=before" not in restored(STRATUM, before, 20) and "this build does not restore a moment from before the upgrade",
         "v=after" not in restored(STRATUM, after, 30) and "this build does not restore the end"], "each build restores what it should")
