#!/usr/bin/env -S python3 -B
"""A node is started with a limit on open files that is a little too low for it, as when its shards have outgrown that limit.
It is then started again with its usual limit. The script tries the dozen limits just below what the node uses.

With just a few files left, RocksDB reports "Too many open files" as an invalid argument, and whatever is not an I/O error passes for
damage. So a store with every byte intact is set aside, and an empty one takes its place. The log was trimmed, so all three databases
are gone, also after a restart. A want of files may stop the node, or cost time, but every row must be readable once it has passed.
With CONTROL=1 the node is restarted as often, with enough files. NODES sets the size of the cluster. It needs `prlimit`.
"""
import glob
import os
import time

from lib import Cluster, say, verdict, wait_for

ROW, LIMITS = "/v1/tables/t/rows/p/s", 12

cluster = Cluster(nodes=int(os.environ.get("NODES", "1")), shards=1, tune={"flush_every": "500ms"})
cluster.ok("PUT", "/v1/tables/t")
cluster.ok("PUT", ROW, {"v": 1})
time.sleep(3)  # The stores are flushed, and the log trimmed.
used = max(len(os.listdir(f"/proc/{node.pid}/fd")) for node in cluster.nodes)
commands = {node: node.entry["argv"] for node in cluster.nodes}


def restart(*prefix):
    cluster.kill(*cluster.nodes)
    for node in cluster.nodes:
        node.entry["argv"] = [*prefix, *commands[node]]
    cluster.start(*cluster.nodes)


def set_aside():
    return [os.path.relpath(path, cluster.dir) for path in glob.glob(f"{cluster.dir}/*/stores/*.damaged")]


for limit in range(used - 1, used - 1 - LIMITS * len(cluster.nodes), -1):
    restart("prlimit", f"--nofile={limit + 1000 * bool(os.environ.get('CONTROL'))}")
    time.sleep(2.5 / len(cluster.nodes))
    if len(set_aside()) >= len(cluster.nodes):
        break
say(f"a node uses {used} files, and the last limit was {limit}")
restart()
verdict([not wait_for(lambda: cluster.http("GET", ROW)[0] == 200, 20) and
         f"after a start with too few files and one with enough, a get is told {cluster.http('GET', ROW)}; set aside: {set_aside()}"],
        f"the row is there; set aside: {set_aside()}")
