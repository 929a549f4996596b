#!/usr/bin/env -S python3 -B
"""A node is cut off from all, and drained. `access remove` then succeeds. Later the node's links to a table's shard return, and not those to the MetaStore.

No write of the removed client may take effect. With CONTROL=1 it is drained before the cut. It needs root, for the firewall.
"""
import os
import time

from lib import Cluster, need, say, succeed, verdict, wait_for
from lib.log_faults import cut_off, host_of, private_network
from lib.script import sh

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
if os.environ.get("CONTROL"):
    cluster.must("node", "drain", spare)
    time.sleep(1)

cut_off(spare, members + replicas)
say(cluster.must("node", "drain", spare))
code, text = cluster.cli("access", "remove", "app")
say(text)
need("app" not in cluster.ok("GET", "/v1/access"), "the removal was not saved")
if code != 0:
    need(spare.id in text, "the removal failed for another reason")
    succeed(f"the command fails, and names {spare}")

time.sleep(6)
own, peers = host_of(spare), "{ " + ", ".join(map(host_of, replicas)) + " }"
sh("nft", f"insert rule ip faults input ip saddr {own} ip daddr {peers} accept; insert rule ip faults input ip daddr {own} ip saddr {peers} accept")
time.sleep(WAIT)
wait_for(lambda: cluster.http("PUT", f"/v1/tables/{table}/rows/p/late", {}, who="app", node=spare)[0] == 200, 10, pause=1)
verdict([cluster.http("GET", f"/v1/tables/{table}/rows/p/late")[0] == 200
         and f"over {WAIT} s after `access remove` succeeded, app made a new connection to {spare}, and its write took effect"], f"{spare} refuses app")
