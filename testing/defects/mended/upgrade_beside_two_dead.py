#!/usr/bin/env -S python3 -B
"""Two nodes of five are dead, and the other three serve. They are upgraded from the last release one at a time. No machine restarts.

guarantees.md says that three serve
if only processes stopped. So within 30 s of the last restart, a table must be made and a row written.
With CONTROL=1 the cluster has the new program from the start, and is restarted in the same way. It needs OLD.
"""
import os
import signal
import time

from lib import STRATUM, Cluster, need, say, verdict, wait_for
from lib import cluster as clusters

ROW = "/v1/tables/t/rows/p/s"

if not os.environ.get("CONTROL"):
    clusters.STRATUM = os.path.abspath(need(os.environ.get("OLD"), "set OLD to the program of the last release"))
cluster = Cluster(shards=1)
clusters.STRATUM = STRATUM
living = cluster.nodes[:3]
cluster.kill(*cluster.nodes[3:])
cluster.ok("PUT", "/v1/tables/t")
cluster.ok("PUT", ROW, {"v": 1})
time.sleep(5)


def refusals(table):
    answers = {"a new table": cluster.http("PUT", f"/v1/tables/{table}", timeout=3), "a write": cluster.http("PUT", ROW, {"v": 2}, timeout=3)}
    return [f"{what} gets {answer}" for what, answer in answers.items() if answer[0] not in (200, 201, 409)]


for node in living:
    node.stop(signal.SIGTERM)
    node.entry["argv"][0] = STRATUM
    node.start()
    wait_for(lambda: not refusals(node.id), 30 if node is living[-1] else 4)
    say(f"after {node}:", refused := refusals(node.id))
say(cluster.cli("status", timeout=10)[1][:1500])
verdict([refused and f"30 s after the last of three was upgraded, {', '.join(refused)}"], "the three serve")
