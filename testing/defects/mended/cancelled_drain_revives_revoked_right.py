#!/usr/bin/env -S python3 -B
"""A node is cut off, looks dead, and is drained. A client's right to write a table is revoked, which succeeds. Then the node's links to the table's
shard return, and those to the MetaStore's members do not. The operator cancels the drain.

No write of that client may take effect (S11; security.md: "`access revoke` and `access remove` succeed only once every node has confirmed the change").
CONTROL=1 leaves the node drained. It needs root, for the firewall.
"""
import time

from lib import Cluster, need, say, sh, verdict, wait_for
from lib.log_faults import CONTROL, cut_off, private_network

private_network()
cluster = Cluster(nodes=11, shards=2, tls=True, tune={"store_memory_mib": 32})
members, replicas, spare = cluster.nodes[:5], cluster.nodes[5:10], cluster.nodes[10]
for name in "tu":
    cluster.ok("PUT", f"/v1/tables/{name}?shards=1")
cluster.must("shard", "move", "s2", *replicas)
table = need(cluster.shard("s2")["tables"], "no table is on s2")[0]
cluster.add_client("app", {"right": "write", "on": "table", "name": table})
cluster.ok("PUT", f"/v1/tables/{table}/rows/p/s", {}, who="app", node=spare)
cut_off(spare, members + replicas)
say(cluster.must("node", "drain", spare))
say(cluster.must("access", "revoke", "app", "write", "table", table))
sh("nft", "flush chain ip faults input; " + "; ".join(
    f"add rule ip faults input ip {near} {spare.entry['host']} ip {far} {it.entry['host']} drop"
    for it in members for near, far in (("saddr", "daddr"), ("daddr", "saddr"))))
time.sleep(5)
if not CONTROL:
    say(cluster.must("node", "drain", spare, "--cancel"))
wait_for(lambda: cluster.http("PUT", f"/v1/tables/{table}/rows/p/late", {}, who="app", node=spare)[0] == 200, 10, pause=1)
say(cluster.http("PUT", f"/v1/tables/{table}/rows/p/late", {}, who="app", node=spare))
verdict([cluster.http("GET", f"/v1/tables/{table}/rows/p/late")[0] == 200
         and f"after `access revoke` had succeeded, app made a new connection to {spare}, and its write took effect"], f"{spare} refuses app")
