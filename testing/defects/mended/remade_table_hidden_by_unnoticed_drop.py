#!/usr/bin/env -S python3 -B
"""One node of three, the MetaStore's leader, loses its mount of the archive. A table is dropped through that node. Through another, it is made again,
written to and dropped, and the archive takes the notice of that drop. Then the table is restored into another cluster.

It must have the acknowledged row of the last table, or ask (O37; backup.md, After a drop: "A drop first leaves a notice in the archive, so this
holds in another cluster too").
With CONTROL=1 the first drop goes through the other node too. It needs root, for the mounts.
"""
import os
import signal

from lib import Cluster, need, say, sh, verdict, wait_for
from lib.backups import start_backup
from lib.instance_backups import SMALL

cluster, other = Cluster(nodes=3, shards=1, tune=SMALL), Cluster(nodes=1, second=True, tune=SMALL)
for node in cluster.nodes:
    node.stop(signal.SIGTERM)
    node.entry["argv"][:0] = ["unshare", "--mount"]
    node.start()
    need(wait_for(lambda: not cluster.unhealthy(), 40), f"{node} did not return")
cluster.ok("PUT", "/v1/tables/t")
cluster.ok("PUT", "/v1/tables/t/rows/first/", {"v": 1})
folder = start_backup(cluster)

_, taker, (door, *_) = cluster.roles()
sh("nsenter", "--target", str(taker.pid), "--mount", "mount", "-t", "tmpfs", "-o", "ro", "none", folder)
cluster.ok("DELETE", "/v1/tables/t", node=door if os.environ.get("CONTROL") else taker, timeout=60)
cluster.ok("PUT", "/v1/tables/t", node=door)
cluster.ok("PUT", "/v1/tables/t/rows/second/", {"v": 2}, node=door)
cluster.ok("DELETE", "/v1/tables/t", node=door, timeout=60)
say("the archive's notices:", need(sorted(os.listdir(f"{folder}/drops")), "the archive did not take the notice"))
code, said = other.cli("table", "restore", "t", folder)
say(said)
need(code == 0 or "--yes" in said, said)
rows = [row["partition"] for row in other.ok("GET", "/v1/tables/t/rows")["rows"]] if code == 0 else None
verdict([code == 0 and rows != ["second"] and f"the earlier table of that name came back unasked, with the rows {rows}"], "it has the row, or asks")
