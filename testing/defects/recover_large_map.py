#!/usr/bin/env -S python3 -B
"""The chains of a cluster's bare logs come to over 32 MiB together, each within its own limit. Three of five disks are then lost.

`recover` asks each node for its MetaStore and for all that it has heard, in one message of at most 64 MiB, so the two that are left
cannot answer. It must bring the cluster back. The 1,024 untrimmed logs that a cluster may have get there with 230 seals each. To be
quick, 100 logs are switched to an etcd whose address is given very often. With CONTROL=1 there are 10. It needs `etcd`.
"""
import time

from lib import Cluster, need, say, verdict, wait_for
from lib.log_faults import CONTROL, create_log, start_etcd
from lib.ops_cluster import at, row, value

cluster = Cluster(shards=1)
cluster.ok("PUT", "/v1/tables/t")
cluster.ok("PUT", row(0), {"v": 0})
address = start_etcd(cluster)
loglet = "etcd://" + ",".join([address] * (200_000 // (len(address) + 1)))
for k in range(10 if CONTROL else 100):
    code, why = cluster.http("POST", f"/v1/shards/{create_log(cluster, f'log{k}')}/switch", {"to": loglet}, timeout=30)
    need(code == 200, f"switch {k} is refused: {str(why)[-200:]}")
need(wait_for(lambda: not cluster.unhealthy(), 30), "the cluster is not healthy before the loss")

lost, left = cluster.nodes[:3], cluster.nodes[3]
cluster.kill(*lost)
for node in lost:
    node.wipe()
cluster.start(*lost)
time.sleep(3)
answer = cluster.cli("recover", "--accept-loss", *at(left), timeout=150)
say("recover:", str(answer)[-600:])
verdict([not wait_for(lambda: value(cluster, row(0)) == 0, 30) and f"the row cannot be read; {left}'s log ends: {left.last_words()}"],
        "the row is there")
