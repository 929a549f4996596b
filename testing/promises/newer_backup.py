#!/usr/bin/env -S python3 -B
"""O13: a backup of a newer build is refused. OLD (the last release) verifies and restores one of this build's.

It may restore it exactly. If it cannot, `verify` must not call it sound, and `restore` must fail.
"""
import os

from common import Cluster, clusters, need, say, succeed, verdict, wait_for

OLD = os.path.abspath(need(os.environ.get("OLD"), "set OLD to the program of the last release"))
cluster = Cluster(nodes=1)
cluster.ok("PUT", "/v1/tables/t")
cluster.ok("PUT", "/v1/tables/t/rows/p/s", {"v": "saved"})
cluster.must("backup", "start", folder := f"{cluster.root}/backup", "--ship-every", "1s")
cluster.must("backup", "wait")
cluster.shut_down()

clusters.STRATUM = OLD
code, verified = cluster.cli("backup", "verify", folder)
restore = cluster.spawn(OLD, "restore", folder, "--nodes", 1, "--dir", cluster.dir + "2", "--base-port", clusters.BASE_PORT + 10, output="restore.log")
wait_for(lambda: restore.poll() is not None or os.path.exists(f"{cluster.dir}2/cluster.json"), 40)
say(said := cluster.output("restore.log").strip())
if "v=saved" in cluster.cli("table", "--node", f"127.0.0.1:{clusters.BASE_PORT + 11}", "--timeout", 3, "get", "t", "p", "s")[1]:
    succeed("the old build restores it")
verdict([code == 0 and f"verify says: {verified}", not restore.poll() and f"the restore does not end: {said.splitlines()[-1]}"], "it is refused")
