#!/usr/bin/env -S python3 -B
"""A shard's log is on an etcd, and its native segments have been trimmed. Three of its five replicas die, so the log works, and too few clocks can be read.

A write's time must be at most a second behind, or else the write must be refused. CONTROL=1 kills only two replicas.
"""
import json
import time

from lib import Cluster, need, verdict, wait_for
from lib.log_faults import CONTROL, start_etcd

OUTAGE_SECONDS, LAG_SECONDS_MAX = 12, 1.5


def feed(query):
    lines = cluster.ok("GET", f"/v1/tables/t/watch?once=true{query}")
    return [json.loads(line) for line in lines.splitlines()] if isinstance(lines, str) else [lines]


cluster = Cluster(nodes=5, shards=1, tune={"store_memory_mib": 64, "threads": 2, "flush_every": "1s"})
cluster.ok("PUT", "/v1/tables/t")
cluster.ok("PUT", "/v1/tables/t/feed?retention_ms=3600000")
cluster.must("log", "switch", "s1", f"etcd://{start_etcd(cluster)}")
need(wait_for(lambda: cluster.ok("PUT", "/v1/tables/t/rows/early/s", {}) and "native" not in cluster.must("log", "chain", "s1"), 90),
     "the log's native segments are not trimmed")
cursor = feed("")[-1]["cursor"]
cluster.ok("PUT", "/v1/tables/t/rows/before/s", {"v": 1})

cluster.kill(*(dead := cluster.nodes[3 if CONTROL else 2:]))
acknowledged, end = {}, time.time() + OUTAGE_SECONDS
while (sent := time.time()) < end:
    if cluster.http("PUT", f"/v1/tables/t/rows/at{sent}/s", {"v": 1})[0] == 200:
        acknowledged[f"at{sent}"] = sent
    time.sleep(0.2)
cluster.start(*dead)
need(wait_for(lambda: not cluster.unhealthy(), 60), "the cluster does not become healthy")

times = {line["row"]["partition"]: line["time_ms"] / 1000 for line in feed(f"&cursor={cursor}") if "change" in line}
need(times.keys() >= {"before", *acknowledged}, "the feed lacks a write")
late = [lag for partition, sent in acknowledged.items() if (lag := sent - times[partition]) > LAG_SECONDS_MAX]
verdict([late and f"{len(late)} of {len(acknowledged)} writes bear a time from up to {max(late):.1f} s before they were sent"],
        f"none of {len(acknowledged)} writes bears an old time")
