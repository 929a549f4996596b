#!/usr/bin/env -S python3 -B
"""Three nodes are 0.6 s of round trip apart. They must take writes faster than a trickle, and trim their log.

Both need an answer from most nodes: of their disks' room, and of what their stores have flushed. CONTROL=1 has a round trip of 0.1 s.
"""
import time

from lib import Cluster, in_background, need, verdict, wait_for
from lib.etcd_gateways import Distance
from lib.log_faults import CONTROL, private_network

WRITERS, ROWS, VALUE = 8, 4, "v" * 200_000
private_network()
cluster = Cluster(nodes=3, shards=1, tune={"store_memory_mib": 64, "flush_every": "2s"})
cluster.ok("PUT", "/v1/tables/t")
Distance(cluster).round_trip, codes = 0.1 if CONTROL else 0.6, []
for _ in range(20):
    cluster.http("PUT", "/v1/tables/t/rows/warm/", {}, timeout=15)
    time.sleep(0.1)


def write(writer):
    codes.extend(cluster.http("PUT", f"/v1/tables/t/rows/{writer}/{row}", {"v": VALUE}, timeout=15)[0] for row in range(ROWS))


def tables_shard():
    code, status = cluster.http("GET", "/v1/status", timeout=15)
    return status["shards"][-1] if code == 200 and status.get("shards") else {}


for client in [in_background(write, number) for number in range(WRITERS)]:
    client.join()
written = need(wait_for(lambda: tables_shard().get("committed"), 30), "no status")
is_trimmed = wait_for(lambda: (tables_shard().get("trimmed") or 0) >= written, 40)
verdict([429 in codes and f"{codes.count(429)} of {len(codes)} writes were refused, though the disks are empty",
         not is_trimmed and "the log was not trimmed"], "the writes were taken, and the log was trimmed")
