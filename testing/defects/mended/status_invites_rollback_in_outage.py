#!/usr/bin/env -S python3 -B
"""A cluster that this release founded stops, and one of its three nodes starts again. Its status must not say that an upgrade is held open.

It adds that "nodes can still go back to the last release", which docs/operations.md rules out once the format is final.
A node that has not heard the MetaStore takes the oldest format for the cluster's. With CONTROL=1 all three start.
"""
import time

from lib import Cluster, need, verdict, wait_for
from lib.log_faults import CONTROL

cluster = Cluster(nodes=3)
time.sleep(3)
cluster.kill(*cluster.nodes)
cluster.start(*cluster.nodes[:3 if CONTROL else 1])
time.sleep(4)
status = need(wait_for(cluster.status, 30), "no node gives a status")
verdict([f"status says: {it['what']}. {it['advice']}" for it in status["findings"] if "upgrade" in it["what"]], "it names no upgrade")
