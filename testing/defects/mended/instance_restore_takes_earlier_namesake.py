#!/usr/bin/env -S python3 -B
"""An instance is dropped, and another is made under its name and written to. The nodes of that one's shard die before they have shipped its log.
`instance restore` must ask or fail, and not give the dropped one in its place.

With CONTROL=1 the log is shipped first.
"""
import os
import time

from lib import Cluster, need, say, succeed, verdict, wait_for
from lib.backups import start_backup
from lib.instance_backups import OTHER_PORT, PORT, SMALL, keys, listed, put, store_at

cluster = Cluster(nodes=10, shards=1, tune={**SMALL, "balance_after": "1h", "replace_after": "1h"})
cluster.must("shard", "move", "s1", "n1,n2,n3,n4,n5")
cluster.must("instance", "create", "kv", "staging", "--port", PORT)
folder = start_backup(cluster, "--ship-every", "10s")
first = cluster.nodes[0]
need(wait_for(lambda: put(store_at(first), "kold"), 20), "no write is taken")
cluster.must("instance", "drop", "staging", "--yes")
cluster.must("instance", "create", "kv", "staging", "--port", PORT)
need(wait_for(lambda: put(store_at(first), "knew"), 20), "no write is taken")
shard = cluster.shard(listed(cluster, "staging")["shard"])
members = cluster.status()["meta_store"]["members"]
victims = [cluster.node(name) for name in shard["log_servers"] if name not in members][:3]
need(len(victims) == 3, f"the instance is on {shard['log_servers']}, beside the MetaStore")
if os.environ.get("CONTROL"):
    cluster.must("backup", "wait")
cluster.kill(*victims)
time.sleep(25)
code, said = cluster.cli("instance", "restore", "staging", folder, "--to", "copy", "--port", OTHER_PORT)
say(said)
if code != 0:
    need(code and not os.environ.get("CONTROL"), said)
    succeed("it asked, or failed")
found = need(wait_for(lambda: keys(store_at(first, OTHER_PORT)), 20), "the copy has no keys")
verdict(["kold" in found and f"unasked, the copy is of the dropped instance, and has {sorted(found)}"], "the copy is of the present instance")
