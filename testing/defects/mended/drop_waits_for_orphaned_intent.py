#!/usr/bin/env -S python3 -B
"""A table is dropped while a transaction over two of its shards is under way, and the coordinator is killed (not with CONTROL=1).
The decider's shard has no intent, so it drops its part, and answers no Resolve. The other shard's drop waits for the intent.

docs/transactions.md: "A client or a node that dies holds nothing for longer than a failover."
"""
import os
import signal
import time

from lib import Cluster, in_background, need, say, verdict, wait_for

cluster = Cluster(nodes=10, shards=3, tune={"store_memory_mib": 64, "threads": 2})


def create(name, shards, is_slow):
    """A table that is wholly on s3, or wholly off it."""
    slow_doors = {cluster.node(it).entry["table"] for it in others}
    for table in (f"{name}{number}" for number in range(20)):
        cluster.ok("PUT", f"/v1/tables/{table}?shards={shards}")
        routes = cluster.ok("GET", f"/v1/tables/{table}/routes")["routes"]
        if all((it["writers"][0] in slow_doors) == is_slow for it in routes):
            return table
    need(False, f"no shards suit {name}")


def put(table, partition):
    return cluster.ok("PUT", f"/v1/tables/{table}/rows/{partition}/", {"v": 0})["version"]


def is_beside_first(partition):
    """Each shard counts a table's versions."""
    before = put(doomed, "first")
    put(doomed, partition)
    return put(doomed, "first") > before + 1


members = need(wait_for(cluster.status, 20), "no status")["meta_store"]["members"]
others = [node.id for node in cluster.nodes if node.id not in members]
for shard in "s1", "s2", "s3":
    nodes = ",".join(others if shard == "s3" else members)
    need(wait_for(lambda shard=shard, nodes=nodes: cluster.cli("shard", "move", shard, nodes)[0] == 0, 90), "a shard does not move")
need(wait_for(lambda: not cluster.unhealthy(), 60), "health does not return")
doomed, kept, stalled = create("doomed", 2, False), create("kept", 1, False), create("stalled", 1, True)
second = next(it for it in (f"p{number}" for number in range(99)) if not is_beside_first(it))
put(kept, "bystander")
leaders = {cluster.node(cluster.shard(it)["sequencer"]) for it in ("s1", "s2")}
door = next(node for node in map(cluster.node, members) if node not in leaders)

# A pause of the last part's followers keeps the transaction under way for a moment.
paused = [cluster.node(it) for it in others if it != cluster.shard("s3")["sequencer"]]
for node in paused:
    node.send(signal.SIGSTOP)
places = (doomed, "first"), (doomed, second), (kept, "bystander"), (stalled, "last")
parts = [{"table": table, "partition": it, "mutations": [{"sort": "", "add": {"v": 1}}]} for table, it in places]
in_background(lambda: say("the transaction:", cluster.http("POST", "/v1/transactions", parts, node=door)))
time.sleep(0.1)
in_background(lambda: say("the drop:", cluster.http("DELETE", f"/v1/tables/{doomed}", node=door)))
time.sleep(0.2)
if not os.environ.get("CONTROL"):
    cluster.kill(*leaders)
    cluster.start(*leaders)
for node in paused:
    node.send(signal.SIGCONT)
need(wait_for(lambda: not cluster.unhealthy(), 60), "health does not return")
say("every node is healthy again")


def scan():
    """A get would pass an intent whose transaction is undecided."""
    return cluster.http("GET", f"/v1/tables/{kept}/rows", node=door)


is_free = wait_for(lambda: scan()[0] == 200, 30)
dropped = cluster.http("DELETE", f"/v1/tables/{doomed}", node=door, timeout=10)
say(dropped, cluster.findings(door))
verdict([not is_free and f"30 s later, a partition of another table is still held: {scan()}",
         dropped[0] not in (200, 404) and f"the drop never ends: {dropped}"], "the drop ended, and nothing stays held")
