#!/usr/bin/env -S python3 -B
"""Another program fills the disk of one node of five, and that node loses its links to two others. The other four are healthy, have room, and
reach each other. They must go on taking rows (F1, G21; runbook.md: a minority of full disks stops nothing).

CONTROL=1 cuts no link. It needs root, for the firewall and the disks.
"""
import collections
import shutil
import time

from lib import Cluster, need, say, sh, verdict, wait_for
from lib.instance_backups import SMALL
from lib.log_faults import CONTROL, cut_off, private_network

private_network()
cluster = Cluster(nodes=5, shards=1, tune=SMALL, disk=("tmpfs", 400))
cluster.ok("PUT", "/v1/tables/t")
need(wait_for(lambda: not cluster.unhealthy(), 30), "the nodes are not healthy")
sick, *far = cluster.roles()[2][:3]
healthy = [node for node in cluster.nodes if node is not sick]
sh("fallocate", "--length", str(shutil.disk_usage(sick.data).free - (10 << 20)), f"{sick.data}/another-program")
time.sleep(5)
if not CONTROL:
    cut_off(sick, far)
time.sleep(10)

answers, end = collections.defaultdict(list), time.monotonic() + 20
while time.monotonic() < end:
    for node in healthy:
        answers[node].append(cluster.http("PUT", f"/v1/tables/t/rows/p{time.monotonic_ns()}/", {"v": 1}, node=node))
    time.sleep(0.2)
refused = {node: [it for it in told if it[0] != 200] for node, told in answers.items()}
say(f"{sick} is full, and cut from {[] if CONTROL else far}. The others have", [shutil.disk_usage(it.data).free >> 20 for it in healthy], "MB free")
say("status says", cluster.findings(*healthy))
verdict([len(told) > len(answers[node]) / 2 and f"{node} refused {len(told)} of {len(answers[node])} rows: {told[-1]}" for node, told in refused.items()],
        "the healthy nodes took rows")
