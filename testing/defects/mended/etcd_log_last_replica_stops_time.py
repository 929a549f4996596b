#!/usr/bin/env -S python3 -B
"""A shard of a five-node cluster has three replicas, and its log in etcd. Two of their nodes die. Every clock is right.

"Any two are dead: serves", and the third replica does take plain writes. But such a log has no servers, so it polls the replicas for
the time, and has no majority. Its time stands still: no row expires, writes with a time to live are refused, and /healthz says ok.
a3b352b3 goes on. With CONTROL=1 only one dies.
"""
import time

from lib import Cluster, need, verdict, wait_for
from lib.log_faults import CONTROL
from lib.ops_cluster import Etcd, row, value

cluster = Cluster(shards=1)
cluster.ok("PUT", "/v1/tables/t")
cluster.must("shard", "replicas", "s1", 3)
need(wait_for(lambda: len(cluster.shard()["replicas"]) == 3, 20), "s1 has other replicas than it should")
Etcd(cluster).take("s1")
time.sleep(2)
last, *others = (cluster.node(replica["node"]) for replica in cluster.shard()["replicas"])
cluster.ok("PUT", row("mortal") + "?ttl_ms=3000", {"v": 1}, node=last)
cluster.kill(*others[:1 if CONTROL else 2])
time.sleep(2)
cluster.ok("PUT", row("plain"), {"v": 1}, node=last)
is_gone = wait_for(lambda: value(cluster, row("mortal"), last) == "missing", 15)
answer = cluster.http("PUT", row("new") + "?ttl_ms=60000", {"v": 1}, node=last)
verdict([not is_gone and "a row with 3 s to live is there after 17 s", answer[0] != 200 and f"a write with a time to live gets {answer}"],
        "rows expire, and new ones are taken")
