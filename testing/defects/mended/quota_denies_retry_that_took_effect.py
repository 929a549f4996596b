#!/usr/bin/env -S python3 -B
"""A put takes effect, and fills its table's quota of space. Then it is sent again, with the same session and request ID.

If it were told 403 `denied`, the clients would end with an unknown outcome that no retry can settle.
Promise 4 says that a retry through any node gets the first answer, as it does on full disks. With CONTROL=1 the quota is too large to fill.
"""
import os
import time

from lib import Cluster, need, say, verdict, wait_for

IS_CONTROL = bool(os.environ.get("CONTROL"))
cluster = Cluster(nodes=3, shards=1)
cluster.ok("PUT", "/v1/tables/t")
cluster.must("quota", "set", "table", "t", "--space", "1GiB" if IS_CONTROL else "100KiB")
time.sleep(3)
session = cluster.ok("POST", "/v1/sessions")["session"]
path, row = f"/v1/tables/t/rows/p/s?session={session}&request=1", {"v": "x" * 110_000}
first = cluster.ok("PUT", path, row)


def is_full():
    return all(cluster.http("PUT", "/v1/tables/t/rows/new/s", {}, node=node)[0] == 403 for node in cluster.nodes)


need(IS_CONTROL or wait_for(is_full, 20), "the table is not full")
need(cluster.http("GET", "/v1/tables/t/rows/p/s")[0] == 200, "the row is not there")
problems = []
for node in cluster.nodes:
    answers = []

    def is_answered():
        answers.append(cluster.http("PUT", path, row, node=node))
        return answers[-1] == (200, first)

    if not wait_for(is_answered, 3):
        problems.append(f"through {node}, a write that took effect is told {answers[-1][0]} {answers[-1][1]['code']}")
    say(f"through {node}: {answers[-1]}")
verdict(problems, "every retry got its first answer")
