#!/usr/bin/env -S python3 -B
"""A client that was given one node must follow a restore at that address, also if other nodes of its routes stay dead.

It takes Go, Java and the Python client.
"""
from lib import Cluster, need, verdict, wait_for
from lib.backups import start_backup
from lib.instance_backups import SMALL
from lib.serving_clients import drivers

cluster = Cluster(nodes=5, shards=3, tune=SMALL)
cluster.ok("PUT", "/v1/tables/t")
clients = drivers(cluster, [cluster.nodes[0].entry["table"]])
for name, client in clients.items():
    for count in range(1, 21):
        need(client.order(f"add {name} s 30000") == f"ok {count}", f"an add in {name} failed")
folder = start_backup(cluster)
moment = cluster.must("backup", "wait").split()[-1]
cluster.kill(*cluster.nodes)
restored = Cluster(nodes=3, tune=SMALL, command=("restore", folder, "--at", moment, "--yes"))
problems = []
for name, client in clients.items():
    answer = client.order(f"get {name} s 30000")
    # In Python, a write that has tried a dead node is in doubt, and its lost session cannot settle that.
    is_writing = wait_for(lambda name=name, client=client: client.order(f"add {name} s 10000").startswith("ok"), 20)
    problems += [answer != "ok 20" and f"the next get in {name} was told: {answer}", not is_writing and f"{name} cannot write"]
verdict(problems, "the clients went on")
