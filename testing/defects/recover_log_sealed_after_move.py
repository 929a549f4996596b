#!/usr/bin/env -S python3 -B
"""A bare log moves and is then sealed once more, while two members are down. The power fails, and the other three members lose their
disks. No node has a `data/map`, as after a disaster under e51ed8b. Five running nodes hold every entry, so all must be there after
`recover`. With CONTROL=1 the seal is left out.
"""
import os
import time

from lib import Cluster, say, verdict
from lib.ops_cluster import at, shard_named

cluster = Cluster(nodes=15, shards=1, tune={"balance_after": "1h", "replace_after": "1h"})
members, before, after = cluster.nodes[:5], cluster.nodes[5:10], cluster.nodes[10:]
cluster.must("shard", "move", "s1", ",".join(map(str, before)))
cluster.must("log", "create", "events")
log = shard_named(cluster, "events")["id"]
cluster.must("shard", "move", log, ",".join(map(str, before)))
cluster.must("log", "append", "events", "first")
cluster.kill(*members[3:])
time.sleep(1)
cluster.must("shard", "move", log, ",".join(map(str, after)))
cluster.must("log", "append", "events", "moved")
if not os.environ.get("CONTROL"):
    cluster.must("log", "seal", "events")
cluster.must("log", "append", "events", "last")

cluster.kill(*cluster.nodes)
for node in members[:3]:
    node.wipe()
for node in cluster.nodes:
    if os.path.exists(f"{node.data}/map"):
        os.remove(f"{node.data}/map")
cluster.start(*cluster.nodes)
time.sleep(3)
say("recover:", cluster.cli("recover", "--accept-loss", *at(members[3]), timeout=150))
time.sleep(5)
read = cluster.cli("log", "follow", "events", "--to-tail", timeout=30)[1]
verdict([read.split() != "0 first 1 moved 2 last".split() and f"the log reads {read!r}"], "the entries are there")
