#!/usr/bin/env -S python3 -B
"""A cluster whose nodes have addresses of their own has two instances, on ports that are ten apart, like 2379 and 2389. It is restored on one
machine with `--dir`, where each node's ports are ten higher than the last one's.

`instance create` would refuse such a port there, but `restore` succeeds. `instance list` then gives both instances the same addresses, and a client
that calls one reads and writes the other. With CONTROL=1 the ports are one apart.
"""
import json
import os

from lib import STRATUM, Cluster, need, verdict, wait_for, wire
from lib.backups import start_backup
from lib.cluster import BASE_PORT
from lib.instance_backups import SMALL, keys, put, store_at

cluster = Cluster(nodes=3, shards=1, tune=SMALL)
for name, port in ("a", BASE_PORT + 8), ("b", BASE_PORT + (9 if os.environ.get("CONTROL") else 18)):
    cluster.must("instance", "create", "kv", name, "--port", port)
    need(put(store_at(cluster.nodes[0], port), f"k{name}"), "a put failed")
folder = start_backup(cluster, "--ship-every", "300ms")
cluster.shut_down()
cluster.spawn(STRATUM, "restore", folder, "--dir", "restored", "--nodes", 3, "--base-port", BASE_PORT, output="restore.log")
cluster.json = f"{cluster.root}/restored/cluster.json"
wait_for(lambda: os.path.exists(cluster.json) or cluster.children[-1].poll(), 60)
if cluster.children[-1].poll():
    verdict([], "the restore is refused")
problems = []
for instance in json.loads(cluster.must("instance", "list", "--json")):
    for address in instance["addresses"].values() if instance["name"] != "default" else []:
        host, port = address.rsplit(":", 1)
        if (found := keys(wire.Grpc((host, int(port)), None, 10))) != {f"k{instance['name']}"}:
            problems.append(f"{address} is listed for the instance {instance['name']}, and has the keys {found}")
verdict(problems, "each address serves its own instance")
