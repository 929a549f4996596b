#!/usr/bin/env -S python3 -B
"""Clients must go on by themselves when their cluster is restored at the same addresses, and callers' own request IDs must work there.

The client is the Go one. The suite in stratum/tests/processes/clients has all four beside scripted nodes.
"""
from lib import Cluster, need, verdict
from lib.backups import start_backup
from lib.instance_backups import SMALL
from lib.serving_clients import GoClient

cluster = Cluster(nodes=3, shards=3, tune=SMALL)
cluster.ok("PUT", "/v1/tables/t")
client = GoClient(cluster, [node.entry["table"] for node in cluster.nodes])
for count in range(1, 21):
    need(client.order("add p s 30000") == f"ok {count}", "an add failed")
folder = start_backup(cluster)
moment = cluster.must("backup", "wait").split()[-1]
cluster.kill(*cluster.nodes)
restored = Cluster(nodes=3, tune=SMALL, command=("restore", folder, "--at", moment, "--yes"))
problems = [(answer := client.order("add p s 30000")) != "ok 21" and f"the next add was told: {answer}"]
for k in range(10):
    session = restored.ok("POST", "/v1/sessions")["session"]
    restored.ok("PUT", f"/v1/tables/t/rows/p{k}/?session={session}&request=1", {"v": 1})
verdict(problems, "the client went on")
