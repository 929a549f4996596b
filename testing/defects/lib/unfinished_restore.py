"""A cluster whose restore was cut short after the home shard was built."""
import os
from pathlib import Path

from . import STRATUM, Cluster, need, wait_for
from .instance_backups import PORT, SMALL
from .ops_cluster import at


def cut_restore() -> tuple[Cluster, tuple[object, ...]]:
    """Gives the cluster, with all nodes killed, and the command that was cut short."""
    cluster = Cluster(shards=1, tune=SMALL, tls=True)
    cluster.ok("PUT", "/v1/tables/t")
    cluster.must("instance", "create", "kv", "staging", "--port", PORT)
    cluster.must("access", "grant", "app", "write", "table", "t")
    os.mkdir(folder := f"{cluster.root}/backup")
    cluster.must("backup", "start", folder, "--ship-every", "200ms")
    moment = cluster.must("backup", "wait")
    cluster.kill(*cluster.nodes)
    for node in cluster.nodes:
        node.wipe()
    cluster.start(*cluster.nodes)
    need(wait_for(lambda: all(cluster.http("GET", "/healthz", node=node)[0] for node in cluster.nodes), 60), "the nodes do not start")

    # No store of the instance can be made while a file has its place.
    obstacles = [Path(node.data, "stores", "s2") for node in cluster.nodes]
    for obstacle in obstacles:
        obstacle.parent.mkdir(exist_ok=True)
        obstacle.touch()
    restore = ("restore", folder, "--at", moment, *at(cluster.nodes[0]), "--nodes", 5, "--certs", f"{cluster.dir}/certs")
    first = cluster.spawn(STRATUM, *restore, output="restore.log")
    need(wait_for(lambda: [len(it["replicas"]) for it in (cluster.status() or {}).get("shards", [])] == [5, 0], 50), "s1 is not built")
    cluster.kill(*cluster.nodes)
    first.terminate()
    need(first.wait(60) != 0, "the restore was not cut short")
    for obstacle in obstacles:
        obstacle.unlink()
    return cluster, restore
