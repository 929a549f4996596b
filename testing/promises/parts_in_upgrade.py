#!/usr/bin/env -S python3 -B
"""O20, O22: during an upgrade from OLD (the program of a142a9c6) no table is restored, and afterwards one is, from what OLD has saved.

The backup then has the bare log too, and OLD still restores a moment from before the upgrade.
"""
import os

from common import SMALL, STRATUM, Cluster, await_health, clusters, need, restart, verdict

OLD = clusters.STRATUM = os.path.abspath(need(os.environ.get("OLD"), "set OLD to the program of a142a9c6"))
cluster = Cluster(nodes=3, shards=2, tune=SMALL)
for line in ["table create t", "table index t v", "log create events", "log append events early"]:
    cluster.must(*line.split())
for number in range(50):
    cluster.ok("PUT", f"/v1/tables/t/rows/{number}/s", {"v": number})
cluster.must("shard", "split", "s1")
cluster.must("backup", "start", folder := f"{cluster.root}/backup", "--ship-every", "1s")
rows, before = cluster.must("table", "--json", "query", "t", "v"), cluster.must("backup", "wait")
for number in range(50):  # A restore reads one shipment past its moment, which OLD must have made too.
    cluster.ok("PUT", f"/v1/tables/t/rows/{number}/s", {"v": -1})
cluster.must("backup", "wait")

clusters.STRATUM, refusals = STRATUM, []
restoring = ["table", "restore", "t", folder, "--at", before, "--to", "copy"]
for node in cluster.nodes:
    refusals.append(cluster.cli(*restoring)[1])
    restart(node, STRATUM)
    await_health(cluster)
cluster.must("log", "append", "events", "late")
cluster.must("backup", "wait")
clusters.STRATUM = OLD
code, verified = cluster.cli("backup", "verify", folder, "--at", before)
clusters.STRATUM = STRATUM
cluster.must(*restoring)
copy = cluster.must("table", "--json", "query", "copy", "v")
cluster.shut_down()

new = Cluster(nodes=1, second=True, command=("restore", folder), tune=SMALL)
entries = new.must("log", "follow", "events", "--to-tail")
verdict([not all("upgrade every node" in it for it in refusals) and f"during the upgrade it said {refusals}",
         copy != rows and "the restored table differs",
         entries.split() != ["0", "early", "1", "late"] and f"the restored log has {entries}",
         code != 0 and f"the old build says: {verified}"], "a table and a bare log of the old build come back")
