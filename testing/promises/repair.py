#!/usr/bin/env -S python3 -B
"""F8: an outage sets off no moves, repair is throttled, and when a tenth of the nodes die each shard serves and regains five copies.

Forty nodes in three zones have twenty shards, under load. One zone is down for three times `replace_after`. Then four nodes die.
"""
import time

from common import SMALL, Cluster, Load, await_health, need, say, shards_of, verdict, wait_for

REPLACE_AFTER, MOVES_MAX = 15, 4
cluster = Cluster(nodes=40, shards=20, command=("up", "--zones", 3), tune={**SMALL, "replace_after": f"{REPLACE_AFTER}s", "balance_after": "1h"})
cluster.ok("PUT", "/v1/tables/t")
witness, zone = cluster.nodes[0], cluster.nodes[2::3]
load = Load(cluster, cluster.nodes[:2], ["table"])


def history():
    return cluster.ok("GET", "/v1/history", node=witness)[::-1]


def unserved():
    """Of 200 partitions, which are on all shards."""
    def is_served(k):
        return wait_for(lambda: cluster.http("PUT", f"/v1/tables/t/rows/probe{k}/s", {})[0] == 200, 10)
    return next((f"probe{k} takes no write" for k in range(200) if not is_served(k)), None)


cluster.kill(*zone)
time.sleep(3 * REPLACE_AFTER)
in_outage = unserved()
cluster.start(*zone)
await_health(cluster)
time.sleep(REPLACE_AFTER + 5)
needless = [event for event in history() if "began moving" in event["what"] or "is lost" in event["what"]]

dead = []
for node in cluster.nodes[2:]:
    if len(dead) < 4 and all(len({*map(str, dead), node.id} & {*shard["log_servers"]}) < 3 for shard in shards_of(cluster)):
        dead.append(node) if node.id not in ("n4", "n5") else None  # The MetaStore keeps its majority.
hit = [shard["id"] for shard in shards_of(cluster) if {*map(str, dead)} & {*shard["log_servers"]}]
need(len(hit) > MOVES_MAX, f"only {hit} lose a copy")
cluster.kill(*dead)
after_deaths = unserved()


def short():
    return [shard["id"] for shard in shards_of(cluster, witness)
            if len({*shard["log_servers"]} - {*map(str, dead)}) < 5 or len(shard["replicas"]) < 5 or shard["moving"]]


wait_for(lambda: not short(), 240, pause=1)
moving, most = set(), 0
for event in history():
    say(event["shard"], event["what"]) if "segment" not in event["what"] else None
    if "began moving" in event["what"]:
        moving.add(event["shard"])
    elif "arrived" in event["what"]:
        moving.discard(event["shard"])
    most = max(most, len(moving))
need(most, "the history has no move")
verdict([needless and f"the outage set off {needless[:3]}", in_outage and f"in the outage {in_outage}", after_deaths and f"after the deaths {after_deaths}",
         short() and f"{short()} have not regained five copies", most > MOVES_MAX and f"{most} moves were under way at once", load.lost()],
        f"an outage of {len(zone)} nodes moved nothing; {len(hit)} shards were repaired, {most} at a time; {load.count()} writes are there")
