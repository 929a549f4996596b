#!/usr/bin/env -S python3 -B
"""Two nodes that hold nothing miss an `access remove`, and each still runs.

One has lost its links to the MetaStore, and is drained afterwards, so it never hears of that. `access confirm` must fail and name it, since it still
reaches a table's shard. The other was drained first, and is cut off from all while the removal is confirmed. When it reaches the shard again, it must refuse
the client, and it must serve other clients once it hears the MetaStore. It needs root, for the firewall.
"""
import time

from lib import Cluster, need, sh, verdict, wait_for
from lib.log_faults import cut_off, private_network

private_network()
cluster = Cluster(nodes=12, shards=2, tls=True, tune={"store_memory_mib": 32, "balance_after": "1h"})
members, replicas, (unaware, aware) = cluster.nodes[:5], cluster.nodes[5:10], cluster.nodes[10:]
for name in "tu":
    cluster.ok("PUT", f"/v1/tables/{name}?shards=1")
cluster.must("shard", "move", "s1", *members)
cluster.must("shard", "move", "s2", *replicas)
table = need(cluster.shard("s2")["tables"], "no table is on s2")[0]
for client in "app", "other":
    cluster.add_client(client, {"right": "write", "on": "table", "name": table})


def writes(client, node):
    return cluster.http("PUT", f"/v1/tables/{table}/rows/p/s", {}, who=client, node=node)[0] == 200


def heal():
    sh("nft", "flush chain ip faults input")


cluster.must("node", "drain", aware)
time.sleep(2)
need(wait_for(lambda: writes("app", unaware) and writes("app", aware), 20), "the spare nodes do not serve")
cut_off(unaware, members)
cut_off(aware, [*members, *replicas, unaware])
need(cluster.cli("access", "remove", "app")[0] != 0, "a node that is cut off has confirmed")
cluster.must("node", "drain", unaware)
code, said = cluster.cli("access", "confirm", "app")
problems = [(code == 0 or unaware.id not in said) and writes("app", unaware) and f"`access confirm` said {said!r}, and {unaware} takes the client's writes"]

cluster.kill(unaware)
need(wait_for(lambda: cluster.cli("access", "confirm", "app")[0] == 0, 30), "drained nodes that nobody reaches hold the removal up")
time.sleep(5)
rules = [f"add rule ip faults input ip {way} {aware.entry['host']} ip {back} {it.entry['host']} drop"
         for it in members for way, back in (("saddr", "daddr"), ("daddr", "saddr"))]
sh("nft", "; ".join(["flush chain ip faults input", *rules]))
problems.append(wait_for(lambda: writes("app", aware), 15, pause=1) and f"{aware} takes the client's writes once it reaches the shard again")
heal()
problems.append(not wait_for(lambda: writes("other", aware), 60) and f"{aware} hears the MetaStore again, and does not serve")
problems.append(writes("app", aware) and f"{aware} hears the MetaStore again, and takes the client's writes")
verdict(problems, "neither node serves the client unannounced")
