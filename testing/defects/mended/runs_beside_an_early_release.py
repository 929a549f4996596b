#!/usr/bin/env -S python3 -B
"""One node of five goes from OLD, which is two releases back, straight to this build. Its entries would stop the others' replicas.

docs/operations.md: it must wait, and name the step that was left out, while the others serve. It must be able to go back.
Once all five have been stopped and started with this build, they must serve what they had.
"""
import os
import signal
from pathlib import Path

from lib import STRATUM, Cluster, need, verdict, wait_for
from lib import cluster as clusters

OLD_RELEASE = "97c10ed1"
ROW, STEP = "/v1/tables/t/rows/p/s", "upgrade every node to 0.8.0 first"


def start_with(program, *nodes):
    for node in nodes:
        node.stop(signal.SIGTERM)
    for node in nodes:
        node.entry["argv"][0] = program
        node.start()


OLD = clusters.STRATUM = os.path.abspath(need(os.environ.get("OLD"), "set OLD to the program of 97c10ed1"))
cluster = Cluster(shards=1)
clusters.STRATUM = STRATUM
cluster.ok("PUT", "/v1/tables/t")
first, *others = cluster.nodes
start_with(STRATUM, first)
is_logged = wait_for(lambda: STEP in Path(first.log).read_text(errors="replace"), 20)
problems = [not is_logged and f"its log ends with: {first.last_words()}"]
problems.append(STEP not in str(said := cluster.http("GET", "/healthz", node=first)) and f"/healthz says {said}")
problems.append(STEP not in (said := cluster.cli("resume", "--node", first.entry["http"])[1]) and f"`resume` says {said}")
cluster.http("PUT", ROW, {"v": 1}, node=first)
cluster.ok("PUT", ROW, {"v": 2}, node=others[0])
problems.append(cluster.unhealthy(*others) and "the others stopped serving")
start_with(OLD, first)
problems.append(not wait_for(lambda: not cluster.ailments(), 60) and f"after it went back: {cluster.ailments()}")
start_with(STRATUM, *cluster.nodes)
problems.append(not wait_for(lambda: not cluster.ailments(), 60) and f"after all were upgraded: {cluster.ailments()}")
verdict([*problems, cluster.ok("GET", ROW)["columns"] != {"v": 2} and "the row is lost"], "it waited, went back, and opened its folder later")
