#!/usr/bin/env -S python3 -B
"""Full disks refuse a transaction that only reads, though they serve gets. They should refuse it only if a session would keep its rows."""
import os
import time

from lib import Cluster, need, verdict, wait_for

cluster = Cluster(nodes=3, shards=2, disk=("tmpfs", 400))
cluster.ok("PUT", "/v1/tables/t")
for partition in "abcd":
    cluster.ok("PUT", f"/v1/tables/t/rows/{partition}/s", {"v": "x" * 2000})
session = cluster.ok("POST", "/v1/sessions")["session"]
for node in cluster.nodes:
    disk = os.statvfs(node.data)
    with open(f"{node.data}/junk", "w") as junk:
        os.posix_fallocate(junk.fileno(), 0, disk.f_bavail * disk.f_bsize - (60 << 20))
need(wait_for(lambda: all(cluster.http("PUT", f"/v1/tables/t/rows/{it}/t", {"v": 1})[0] == 503 for it in "abcd"), 15), "the disks do not fill")
time.sleep(3)


def transact(parts, query=""):
    return cluster.http("POST", f"/v1/transactions{query}", [{"table": "t", "partition": name, **part} for name, part in zip("abcd", parts)])


get, put, delete = {"gets": ["s"]}, {"mutations": [{"sort": "s", "put": {}}]}, {"mutations": [{"sort": "s", "delete": True}]}
kept, adding = transact([delete, get], f"?session={session}&request=1"), transact([delete, put])
code, answer = transact([get] * 4)
verdict([code != 200 and f"a transaction that only reads got {code}: {answer}",
         code == 200 and not all(it["gets"][0] for it in answer["results"]) and "a refused transaction has deleted a row",
         *("disk" not in str(it[1]) and f"full disks answered {it}" for it in (kept, adding))], "only what would take room is refused")
