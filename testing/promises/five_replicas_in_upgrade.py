#!/usr/bin/env -S python3 -B
"""F9: a large cluster that is upgraded gets five replicas on nodes of their own, gently, and only once every node is upgraded.

OLD (the program of 97c10ed1) founds 100 nodes in three zones, so the namespace has ten replicas beside the MetaStore and tables.
Sessions and writers call each of those. All but a dead one are stopped and upgraded. Nothing may move while that one is old.
Afterwards replicas must go one at a time, no session may expire, and no write may take effect unanswered.
At last all nodes restart, though their seeds are no longer the MetaStore.
With EXPLICIT=1 an operator has asked for nine replicas, which must stay.
"""
import os
import time
from typing import Any

from common import SMALL, STRATUM, Cluster, Load, await_health, clusters, need, restart, say, verdict, wait_for
from lib.counted_writers import CountedWriters
from lib.live_sessions import LiveSession

OLD_RELEASE = "97c10ed1"
BALANCE_AFTER_SECONDS, SESSIONS = 6, 200
KEPT = 9 if os.environ.get("EXPLICIT") else 5


def status() -> dict[str, Any]:
    return dict(need(wait_for(cluster.status, 30), "no node gives a status"))


def replicas() -> list[str]:
    return [it["node"] for it in status()["shards"][0]["replicas"]]


def is_done() -> bool:
    now = status()
    home, *tables = now["shards"]
    if len(home["replicas"]) != counts[-1]:
        counts.append(len(home["replicas"]))
    groups = set(home["log_servers"]), set(now["meta_store"]["members"]), {node for it in tables for node in it["log_servers"]}
    is_apart = len(set().union(*groups)) == sum(map(len, groups))
    return counts[-1] == KEPT and is_apart and not any(it.get("moving") for it in now["shards"])


clusters.STRATUM = os.path.abspath(need(os.environ.get("OLD"), "set OLD to the program of 97c10ed1"))
cluster = Cluster(nodes=100, command=("up", "--zones", 3), tune={**SMALL, "balance_after": f"{BALANCE_AFTER_SECONDS}s"})
clusters.STRATUM = STRATUM
cluster.ok("PUT", "/v1/tables/t")
if KEPT != 5:
    cluster.must("shard", "replicas", "s1", KEPT)
before, servers = replicas(), status()["shards"][0]["log_servers"]
last = next(node for node in reversed(cluster.nodes) if node.id not in before)
cluster.kill(last)
cluster.upgrade_at_once(*(node for node in cluster.nodes if node is not last))
time.sleep(2 * BALANCE_AFTER_SECONDS)
problems = [replicas() != before and f"while {last} was old, the replicas went from {before} to {replicas()}"]

called = [cluster.node(name) for name in before]
sessions = [LiveSession([cluster._address(node, "zookeeper") for node in called], 10) for _ in range(SESSIONS)]
writers, load = CountedWriters(cluster, called, pause=0.005), Load(cluster, called[:3], databases=("table",))
counts, began = [len(before)], time.monotonic()
restart(last, STRATUM)
problems.append(not wait_for(is_done, 240, pause=0.1) and f"it has not got there: {status()['shards'][0]}")
say(f"after {time.monotonic() - began:.0f} s the replicas have gone {counts}, and the MetaStore is {status()['meta_store']['members']}")
time.sleep(10)
problems += [
    counts != list(range(len(before), KEPT - 1, -1)) and f"the replicas went {counts}",
    status()["shards"][0]["log_servers"] != servers and "the namespace's log was moved",
    (expired := sum(bool(it.expired_at) for it in sessions)) and f"{expired} idle sessions expired",
    *writers.problems(),
    load.lost(),
    load.errors and f"{len(load.errors)} table writes failed, such as {load.errors[0]}",
]
cluster.ok("PUT", "/v1/tables/later")
spread = sum("later" in it["tables"] for it in status()["shards"])
problems.append(spread != 8 and f"a new table is on {spread} shards")

cluster.kill(*cluster.nodes)
began = time.monotonic()
cluster.start(*cluster.nodes)
await_health(cluster)
say(f"all were healthy {time.monotonic() - began:.1f} s after a restart")
verdict([*problems, load.lost(), cluster.ailments()], f"the namespace has {KEPT} replicas, through {writers.reconnections} reconnections")
