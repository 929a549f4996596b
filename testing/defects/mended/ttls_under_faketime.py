#!/usr/bin/env -S python3 -B
"""Five nodes run under libfaketime, and take plain writes throughout. Rows and TTL nodes are written through each of them:

1. while one wall clock is a day ahead and one a day behind,
2. while two right nodes are dead as well,
3. after all clocks were an hour ahead and have been corrected, and a node has restarted,
4. after the clocks have stepped forward by half of that hour again.

None may end early, and all must end. A row with 20 minutes to live must outlast the last step.
"""
import glob
import os
import time
from concurrent.futures import ThreadPoolExecutor

from lib import need, say, verdict
from lib.cluster import Cluster
from lib.false_clocks import Mortals
from lib.script import in_background, wait_for

TTL, DAY, HOUR = 4, 86400, 3600
libraries = glob.glob("/usr/lib/*/faketime/libfaketimeMT.so.1")
need(libraries, "libfaketime is missing; run `scripts/setup test`")
cluster = Cluster(shards=1, tune={"store_memory_mib": 32})
cluster.ok("PUT", "/v1/tables/t")
nodes, problems = cluster.nodes, []


def set_clocks(*errors):
    for node, error in zip(nodes, errors):
        with open(f"{cluster.root}/new", "w") as file:
            file.write(f"{error:+d}\n")
        os.rename(f"{cluster.root}/new", f"{cluster.root}/{node}.clock")


def restart(node):
    say("restarting", node)
    node.stop()
    node.start()
    need(wait_for(lambda: cluster.http("PUT", "/v1/tables/t/rows/plain/s", {"v": 0}, node=node)[0] == 200, 60), f"{node} does not serve")


def keep_writing():
    while True:
        for node in nodes:
            cluster.http("PUT", "/v1/tables/t/rows/plain/s", {"v": 1}, node=node, timeout=2)
            time.sleep(0.02)


def start_ttls(step, through):
    def start(node):
        mortals = Mortals(cluster, node, f"{step}{node}", TTL)
        need(len(mortals.sent) == 2, f"in step {step}, {node} refused a write")
        problems.extend(f"step {step}: {it}" for it in mortals.early_ends(node))
        return mortals

    say("step", step)
    with ThreadPoolExecutor(len(through)) as pool:
        return list(pool.map(start, through))


def await_ends(started):
    session = cluster.zookeeper(nodes[0], timeout=30)
    for mortals in started:
        if not wait_for(lambda it=mortals: all(it.is_gone(kind, nodes[0], session) for kind in it.sent), 30):
            problems.append(f"{mortals.name} does not end")


set_clocks(0, 0, 0, 0, 0)
for node in nodes:
    node.env = {**node.env, "LD_PRELOAD": libraries[0], "FAKETIME_TIMESTAMP_FILE": f"{cluster.root}/{node}.clock",
                "FAKETIME_CACHE_DURATION": "1", "FAKETIME_DONT_FAKE_MONOTONIC": "1"}
    restart(node)
in_background(keep_writing)

set_clocks(0, DAY, -DAY, 0, 0)
time.sleep(3)
await_ends(start_ttls(1, nodes))

for node in nodes[3:]:
    node.stop()
need(wait_for(lambda: cluster.http("PUT", "/v1/tables/t/rows/plain/s", {"v": 0}, node=nodes[0])[0] == 200, 60), "three do not serve")
time.sleep(2)
uncertain = start_ttls(2, nodes[:3])
for node in nodes[3:]:
    restart(node)
await_ends(uncertain)

set_clocks(*[HOUR] * 5)
time.sleep(4)
set_clocks(0, 0, 0, 0, 0)
time.sleep(4)
restart(nodes[1])
lasting = Mortals(cluster, nodes[0], "lasting", HOUR / 3, kinds=["row"])
await_ends(start_ttls(3, nodes))

set_clocks(*[HOUR // 2] * 5)
time.sleep(4)
await_ends(start_ttls(4, nodes))
problems += lasting.early_ends(nodes[0], seconds=0.1)
verdict(problems, "each lasted its time, and ended")
