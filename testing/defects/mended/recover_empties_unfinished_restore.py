#!/usr/bin/env -S python3 -B
"""The nodes restart during `stratum restore`, before s1 has a store. Status's first finding is that s1 is down, and names `stratum recover`.

`recover --accept-loss` says nothing of the restore, and starts s1 empty. Status then asks for the restore again. That takes the empty store
for a built one and prints "Restored". The cluster is healthy, with none of the backup's etcd keys and without s1's rows.

A restore that succeeds must have the backup's data. With CONTROL=1 `recover` is left out.
"""
import os
import time

from lib import STRATUM, Cluster, need, say, verdict, wait_for
from lib.instance_backups import SMALL, keys, put
from lib.log_faults import CONTROL
from lib.ops_cluster import at, row, value

COUNT = 60

cluster = Cluster(shards=1, tune=SMALL)
cluster.ok("PUT", "/v1/tables/t")
store = cluster.etcd()
for k in range(COUNT):
    cluster.ok("PUT", row(k), {"v": k})
    need(put(store, f"k{k}", os.urandom(300_000)), "a write was refused")
os.mkdir(folder := f"{cluster.root}/backup")
cluster.must("backup", "start", folder, "--ship-every", "200ms")
moment = cluster.must("backup", "wait")
cluster.kill(*cluster.nodes)
for node in cluster.nodes:
    node.wipe()
cluster.start(*cluster.nodes)
time.sleep(3)

restore, builder = ("restore", folder, "--at", moment, *at(cluster.nodes[0]), "--nodes", 5), cluster.nodes[1]
first = cluster.spawn(STRATUM, *restore, output="restore.log")
need(wait_for(lambda: os.path.exists(f"{builder.data}/stores/s1"), 30, pause=0.001), "the restore did not begin")
cluster.kill(*cluster.nodes)
first.terminate()
need(first.wait(60) != 0, "the restore was not cut short")
cluster.start(*cluster.nodes)
time.sleep(5)
if not CONTROL:
    code, said = cluster.cli("recover", "--accept-loss", timeout=60)
    say(f"recover exits with {code}: {said.splitlines()[-1]}")
code, said = cluster.cli(*restore, timeout=30)
say(f"restore exits with {code}: {said}")
lost_keys = code == 0 and COUNT - len(keys(cluster.etcd()))
lost_rows = code == 0 and sum(value(cluster, row(k)) == "missing" for k in range(COUNT))
say("ailments:", cluster.ailments() or "none")
verdict([(lost_keys or lost_rows) and f"the restore succeeded without {lost_keys} of {COUNT} etcd keys and {lost_rows} of {COUNT} rows"],
        "the restore has all of the backup" if code == 0 else "the restore was refused")
