#!/usr/bin/env -S python3 -B
"""A running node loses its links to the MetaStore's members, and keeps those to a table's shard. It looks dead, so it is drained and removed.
Then a client's rights are removed.

`node remove` or `access remove` must fail, or no write of that client may take effect.
CONTROL=1 drains the node and does not remove it. It needs root, for the firewall.
"""
import os
import time

from lib import Cluster, need, say, succeed, verdict, wait_for
from lib.log_faults import cut_off, private_network

WAIT = 20
private_network()
cluster = Cluster(nodes=11, shards=2, tls=True, tune={"store_memory_mib": 32})
members, replicas, spare = cluster.nodes[:5], cluster.nodes[5:10], cluster.nodes[10]
for name in "tu":
    cluster.ok("PUT", f"/v1/tables/{name}?shards=1")
cluster.must("shard", "move", "s2", *replicas)
table = need(cluster.shard("s2")["tables"], "no table is on s2")[0]
cluster.add_client("app", {"right": "write", "on": "table", "name": table})
cluster.ok("PUT", f"/v1/tables/{table}/rows/p/s", {}, who="app", node=spare)
cut_off(spare, members)
say(cluster.must("node", "drain", spare))
if not os.environ.get("CONTROL"):
    removal = wait_for(lambda: cluster.cli("node", "remove", spare)[0] == 0, 20, pause=1)
    if not removal:
        succeed(f"{spare} cannot be removed while it runs")
code, text = cluster.cli("access", "remove", "app")
say(text)
need("app" not in cluster.ok("GET", "/v1/access"), "the removal was not saved")
if code != 0:
    need(spare.id in text, "the removal failed for another reason")
    succeed(f"the command fails, and names {spare}")

time.sleep(WAIT)
wait_for(lambda: cluster.http("PUT", f"/v1/tables/{table}/rows/p/late", {}, who="app", node=spare)[0] == 200, 10, pause=1)
verdict([cluster.http("GET", f"/v1/tables/{table}/rows/p/late")[0] == 200
         and f"{WAIT} s after `access remove` succeeded, app made a new connection to {spare}, and its write took effect"], f"{spare} refuses app")
