#!/usr/bin/env -S python3 -B
"""A table keeps its feed for 8 s. A client watches a quiet partition while others are written, takes the cursor that has just come, and hangs up.

It returns 7 s later, and the watch must go on, since a cursor lasts for the retention. CONTROL=1 returns after 5 s.
"""
import http.client
import json
import time

from lib import Cluster, in_background, need, verdict, wait_for
from lib.log_faults import CONTROL

RETENTION, AWAY = 8, 5 if CONTROL else 7

cluster = Cluster(nodes=3, shards=1, tune={"store_memory_mib": 128})
cluster.ok("PUT", "/v1/tables/t")
cluster.ok("PUT", f"/v1/tables/t/feed?retention_ms={RETENTION * 1000}")


def keep_writing():
    while True:
        cluster.http("PUT", "/v1/tables/t/rows/busy/s", {"v": 1})
        time.sleep(0.05)


def leave_and_return():
    """Gives nothing if this script came back too late for a refusal to be wrong."""
    connection = http.client.HTTPConnection(*cluster._address(None, "http"))
    connection.request("GET", "/v1/tables/t/watch?partition=quiet")
    lines = connection.getresponse()
    cursor = [json.loads(lines.readline())["cursor"] for _ in range(3)][-1]
    came = time.monotonic()
    connection.close()
    time.sleep(AWAY)
    status, answer = cluster.http("GET", f"/v1/tables/t/watch?partition=quiet&once&cursor={cursor}")
    age = time.monotonic() - came
    return (status == 200 or (status == 410 and age < RETENTION - 0.3)) and (status, answer, age)


in_background(keep_writing)
status, answer, age = need(wait_for(leave_and_return, 60), "it never returned in time")
verdict([status == 410 and f"a cursor that came {age:.1f} s ago, with a retention of {RETENTION} s, gets {answer['code']}"], "the watch goes on")
