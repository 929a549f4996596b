#!/usr/bin/env -S python3 -B
"""A cluster is wiped, and founded again from the same settings.

Cilium and Calico compare `cluster_id` to notice that, since a resumed watch would wait in silence for a revision of the future. So the ID
must change, for a named instance too. It must be the same on every node, and outlast a restart and a repeated `init`.
"""
from lib import Cluster, need, verdict, wait_for
from lib.cluster import BASE_PORT
from lib.import_sources import attempt
from lib.json_gateway import Gateway, coded

cluster = Cluster(nodes=3)
PORT = BASE_PORT + 7


def id_at(address):
    def header():
        return Gateway(address).post("kv/range", key=coded("a"))[1].get("header")
    return need(wait_for(lambda: attempt(header), 60), "no read is answered")["cluster_id"]


def ids():
    """Of the default store and of the instance, as every node has them."""
    addresses = [cluster._address(node, "etcd") for node in cluster.nodes]
    return {id_at(it) for it in addresses}, {id_at((host, PORT)) for host, _ in addresses}


def start_all_and_init():
    cluster.start(*cluster.nodes)
    need(wait_for(lambda: cluster.cli("init", "--node", cluster.nodes[0].entry["http"], "--nodes", 3)[0] == 0, 60), "`init` fails")


cluster.must("instance", "create", "kv", "other", "--port", PORT)
before = ids()
cluster.kill(*cluster.nodes)
start_all_and_init()
restarted = ids()
cluster.kill(*cluster.nodes)
for node in cluster.nodes:
    node.wipe()
start_all_and_init()
cluster.must("instance", "create", "kv", "other", "--port", PORT)
after = ids()
verdict([restarted != before and f"a restart turned {before} into {restarted}",
         any(len(it) > 1 for it in before + after) and f"the nodes disagree: {before}, {after}",
         any(old & new for old, new in zip(before, after)) and f"the history is gone, and the IDs {before} are {after}"], "the IDs changed")
