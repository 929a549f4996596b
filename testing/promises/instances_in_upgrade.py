#!/usr/bin/env -S python3 -B
"""I5: no instance exists beside a node that would mishandle it.

Six nodes go from OLD (the program of a142a9c6) to this build. While any is old, running or not, making an instance must be refused.
Afterwards it must succeed, every node must take its clients, and the old program must be unable to join.
"""
import os
import subprocess

from common import SMALL, STRATUM, Cluster, await_health, clusters, fail, need, restart, verdict, wait_for

PORT = 23790


def expect_refusal(when: str) -> None:
    code, said = cluster.cli("instance", "create", "kv", "red", "--port", PORT)
    if code != 1 or "upgrade or drain" not in said:
        fail(f"{when}, making an instance said: {said}")


def takes_writes(node: clusters.Node) -> bool:
    put = ["etcdctl", "--endpoints", f"{node.entry['host']}:{PORT}", "put", "colour", "red"]
    return bool(wait_for(lambda: subprocess.run(put, capture_output=True, check=False).returncode == 0, 30))


clusters.STRATUM = old = os.path.abspath(need(os.environ.get("OLD"), "set OLD to the program of a142a9c6"))
cluster = Cluster(nodes=6, tune=SMALL)
clusters.STRATUM = os.path.abspath(STRATUM)
*others, last = cluster.nodes
for node in others:
    restart(node, STRATUM)
    await_health(cluster)
    expect_refusal(f"after {node}'s upgrade")
cluster.kill(last)
expect_refusal(f"while {last} was old and down")
last.entry["argv"][0] = clusters.STRATUM
last.start()
await_health(cluster)
need(wait_for(lambda: cluster.cli("instance", "create", "kv", "red", "--port", PORT)[0] == 0, 30), "no instance can be made after the upgrade")
closed = [node for node in cluster.nodes if not takes_writes(node)]
join = [old, "node", "join", last.entry["http"], "--host", "127.0.0.1", "--data", f"{cluster.root}/late", "--port", "23800"]
said = subprocess.run(join, capture_output=True, text=True, timeout=30, check=False).stderr
verdict(
    [closed and f"{closed} do not serve it", "has instances" not in said and f"an old node's join said: {said}", cluster.ailments()],
    "instances waited for the last node's upgrade, and no old node joins them",
)
