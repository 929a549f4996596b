#!/usr/bin/env -S python3 -B
"""A cluster has gone from OLD, which is two releases back, to LAST, and still holds that upgrade open. Then it gets this build.

docs/operations.md: the new node must wait and name the missing step, while the others serve. The way back to OLD must stay open,
also after all nodes have had this build, and a second hold must not close it. `stratum upgrade finalize` must end the wait.
"""
import os
import signal
import time
from pathlib import Path

from lib import STRATUM, Cluster, need, sh, verdict, wait_for
from lib import cluster as clusters

OLD_RELEASE = "97c10ed1"
ROW, STEP = "/v1/tables/t/rows/p/s", "run `stratum upgrade finalize`"


def start_with(program, *nodes):
    for node in nodes:
        node.stop(signal.SIGTERM)
    for node in nodes:
        node.entry["argv"][0] = program
        node.start()


def expect_health(when):
    problems.append(not wait_for(lambda: not cluster.unhealthy(), 60) and f"{when}, these do not serve: {cluster.unhealthy()}")


def expect_waiting(node, when):
    is_told = wait_for(lambda: STEP in str(cluster.http("GET", "/healthz", node=node)), 30)
    problems.append(not is_told and f"{when}, /healthz says {cluster.http('GET', '/healthz', node=node)}")


LAST = os.path.abspath(need(os.environ.get("LAST"), "set LAST to the program of the last release"))
OLD = clusters.STRATUM = os.path.abspath(need(os.environ.get("OLD"), "set OLD to the program of 97c10ed1"))
cluster, problems = Cluster(nodes=3, shards=1), []
clusters.STRATUM = STRATUM
cluster.ok("PUT", "/v1/tables/t")
first, *others = cluster.nodes
start_with(LAST, first)
need(wait_for(lambda: not cluster.unhealthy(), 60), "the last release does not serve")
sh(LAST, "upgrade", "hold", "--node", first.entry["http"])
start_with(LAST, *others)
need(wait_for(lambda: not cluster.unhealthy(), 60), "the last release does not serve")

start_with(STRATUM, first)
expect_waiting(first, "beside the last release")
problems.append(not wait_for(lambda: STEP in Path(first.log).read_text(errors="replace"), 20) and f"its log ends with: {first.last_words()}")
problems.append(STEP not in (said := cluster.cli("upgrade", "hold")[1]) and f"`upgrade hold` says {said}")
cluster.ok("PUT", ROW, {"v": 1}, node=others[0])
start_with(STRATUM, *others)
expect_waiting(others[0], "when all have this build")
time.sleep(5)  # Time for the format to rise, if it wrongly may.
start_with(OLD, *cluster.nodes)
expect_health("back at the earlier release")
cluster.ok("PATCH", ROW, {"w": 2})

start_with(LAST, *others)
start_with(STRATUM, first)
expect_waiting(first, "the second time")
problems.append((answer := cluster.cli("upgrade", "finalize"))[0] != 0 and f"`upgrade finalize` gave {answer}")
expect_health("after `upgrade finalize`")
verdict([*problems, cluster.ok("GET", ROW)["columns"] != {"v": 1, "w": 2} and "the row is lost"], "it waited, and the way back stayed open")
