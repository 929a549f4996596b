#!/usr/bin/env -S python3 -B
"""A table has a global index, so a node makes several reads and writes for one call of a client.

A write must count once. A look-up of more rows than the rate has at once must get through, and so must a delete under a rate of 0.
The retry of a write that filled the table must get its first answer.
"""
import re
import time

from lib import Cluster, need, verdict, wait_for

ROWS = 20
cluster = Cluster(nodes=1)
cluster.ok("PUT", "/v1/tables/t")
cluster.ok("PUT", "/v1/tables/t/global-indexes/team")
cluster.ok("POST", "/v1/tables/t/lookup", {"team": "red"})
session = cluster.ok("POST", "/v1/sessions")["session"]


def writes_counted():
    return sum(map(int, re.findall(r'^stratum_call_seconds_count\{database="table",table="t",kind="write"\} (\d+)', cluster.ok("GET", "/metrics"), re.MULTILINE)))


def put(row):
    return cluster.http("PUT", f"/v1/tables/t/rows/p{row}/s?session={session}&request={row + 1}", {"team": "red"}, timeout=30)


answers = [put(row) for row in range(ROWS)]
need(all(status == 200 for status, _ in answers), f"ordinary puts got {answers}")
wait_for(lambda: writes_counted() >= ROWS, 30)
time.sleep(2)
problems = [(count := writes_counted()) != ROWS and f"{ROWS} writes were counted as {count}"]
cluster.must("quota", "set", "table", "t", "--space", "100B")
need(wait_for(lambda: cluster.http("PUT", "/v1/tables/t/rows/new/s?if_version=999999", {})[0] == 403, 60, pause=3), "the table is not full")
problems.append((again := put(ROWS - 1)) != answers[-1] and f"the retry got {again}")

cluster.must("quota", "set", "table", "t", "--rate", "2")
problems.append(not wait_for(lambda: cluster.http("POST", "/v1/tables/t/lookup", {"team": "red"})[0] == 200, 30, pause=2) and "no look-up gets through")
cluster.must("quota", "set", "table", "t", "--rate", "0")
problems.append((deleted := cluster.http("DELETE", "/v1/tables/t/rows/p0/s", timeout=30))[0] != 200 and f"a delete got {deleted}")
verdict(problems, "each call counts once, and is let in whole")
