#!/usr/bin/env -S python3 -B
"""Of two shards, one has had no write for an hour (every wall clock is moved on by that much). Then all five nodes stop, and three come
back, one with its wall clock a day behind. Writes go on.

`backup wait` must end. But in doubt each shard counts on from its own last write, so it waits for longer than the quiet shard was quiet.
With CONTROL=1 the clock is right.
"""
import os

from lib import need, verdict, wait_for
from lib.backups import start_backup
from lib.false_clocks import ClockedCluster
from lib.ops_cluster import row

cluster = ClockedCluster(shards=2, ahead={f"n{i}": -3600 for i in range(1, 6)})
cluster.ok("PUT", "/v1/tables/t")
start_backup(cluster, "--ship-every", "1s")
for node in cluster.nodes:
    cluster.set_wall_clock(node, 0)
cluster.ok("PUT", row("a"), {"v": 1})
first = cluster.nodes[:3]
cluster.kill(*cluster.nodes)
cluster.set_wall_clock(first[2], 0 if os.environ.get("CONTROL") else -86_400)
cluster.start(*first)
need(wait_for(lambda: not cluster.unhealthy(*first), 30), "they are not healthy")
cluster.ok("PUT", row("a"), {"v": 2})
code, text = cluster.cli("backup", "wait", timeout=45)
verdict([code != 0 and f"backup wait: {text}"], "it ends")
