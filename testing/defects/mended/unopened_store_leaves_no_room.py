#!/usr/bin/env -S python3 -B
"""One node of five has room for its store, but not for a second. It restarts with a damaged CURRENT file, so the store will not open.

The runbook says of a replica that needs a snapshot: "If it has room for only one store, it discards its old one." But a store that is
not open gives its size as 0, so its room is not counted, it is never discarded, and the replica waits for good. The runbook lets the
operator delete only `stores/*.damaged`, which is no longer made. The replica must return unaided.
With CONTROL=1 the store opens, and needs the snapshot only because it is behind the trim.
"""
import os
import shutil
import time
from pathlib import Path

from lib import Cluster, need, say, verdict, wait_for
from lib.clients import Filler
from lib.log_faults import CONTROL

cluster = Cluster(shards=1, disk=("tmpfs", 400), tune={"flush_every": "1s", "absence_max": "1s", "store_memory_mib": 32})
node = cluster.nodes[4]


def write_and_trim():
    cluster.ok("PUT", "/v1/tables/t/rows/a/b", {"v": 1})
    end = cluster.shard()["committed"]
    need(wait_for(lambda: cluster.ok("GET", "/v1/shards/s1/chain")["trimmed"] >= end, 30), "the log was not trimmed")


filler = Filler(cluster, "t", 100)
need(wait_for(lambda: filler.megabytes() >= 60, 30), "the table was not filled")
filler.stop()
write_and_trim()
time.sleep(3)
cluster.kill(node)
for _ in range(2):
    write_and_trim()
if not CONTROL:
    next(Path(node.data).glob("stores/s1/generation-*/CURRENT")).write_text("?")
with open(f"{node.data}/ballast", "wb") as ballast:
    os.posix_fallocate(ballast.fileno(), 0, shutil.disk_usage(node.data).free - 50 * 10**6)
node.start()
say(f"{node} has a store of 60 MB, and 50 MB free")

is_back = wait_for(lambda: not cluster.unhealthy(node), 45)
verdict([not is_back and f"45 s later {node} says {cluster.http('GET', '/healthz', node=node)[1]!r}, and logs {node.last_words()}"],
        f"{node} has rebuilt its store")
