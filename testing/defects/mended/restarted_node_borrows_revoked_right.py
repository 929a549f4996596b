#!/usr/bin/env -S python3 -B
"""A node confirms an `access remove` that the home shard's nodes have missed, being cut off from the MetaStore. It then restarts, and reaches only those.

The command has named only them. So the node must not borrow the old right from them, and serve the client again.
With CONTROL=1 nothing is removed, and the node must serve the client by borrowed grants. It needs root, for the firewall.
"""
import os
import time

from lib import Cluster, need, verdict, wait_for
from lib.log_faults import cut_off, private_network

CONTROL = bool(os.environ.get("CONTROL"))
private_network()
cluster = Cluster(nodes=11, shards=1, tls=True, tune={"store_memory_mib": 32, "balance_after": "1h", "replace_after": "1h"})
members, lenders, borrower = cluster.nodes[:5], cluster.nodes[5:10], cluster.nodes[10]
cluster.ok("PUT", "/v1/tables/t?shards=1")
cluster.must("shard", "move", "s1", *lenders)
cluster.add_client("app", {"right": "write", "on": "table", "name": "t"})
cluster.must("access", "confirm", "app")


def writes():
    return cluster.http("PUT", "/v1/tables/t/rows/p/s", {}, who="app", node=borrower)[0] == 200


need(wait_for(writes, 20), f"{borrower} does not serve")
time.sleep(3)
for lender in lenders:
    cut_off(lender, members)
if not CONTROL:
    code, said = cluster.cli("access", "remove", "app")
    need(code != 0 and borrower.id not in said and not writes(), f"{borrower} has not confirmed the removal: {said}")
cluster.kill(borrower, *members)
borrower.start()
is_served = wait_for(writes, 25, pause=1)
verdict([is_served and not CONTROL and f"{borrower} had confirmed the removal, and takes the client's writes again",
         not is_served and CONTROL and f"{borrower} has borrowed no grants"], "only what still holds is borrowed")
