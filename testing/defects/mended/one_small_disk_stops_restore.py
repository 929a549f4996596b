#!/usr/bin/env -S python3 -B
"""A backup of 200 MB is restored onto three nodes. Two have disks of 1,500 MB, and one has 150 MB. The restore must end on the majority,
whether or not the small one is the first to be asked to build the shard.

With CONTROL=1 all three disks have 1,500 MB.
"""
import os

from lib import Cluster, Filler, need, say, sh, verdict, wait_for
from lib.backups import start_backup

source = Cluster(nodes=1, second=True, disk=("tmpfs", 2000))
filler = Filler(source, "t", 400)
need(wait_for(lambda: filler.megabytes() >= 200, 60), "the rows were not written")
filler.stop()
folder = start_backup(source)
source.shut_down()


def problem_with(small):
    cluster = Cluster(nodes=3, disk=("tmpfs", 1500))
    cluster.shut_down()
    for node in cluster.nodes:
        node.wipe()
    if not os.environ.get("CONTROL"):
        sh("mount", "-o", "remount,size=150m", cluster.node(small).data)
    cluster.start(*cluster.nodes)
    need(wait_for(lambda: all(cluster.http("GET", "/healthz", node=node)[0] for node in cluster.nodes), 20), "the empty nodes do not answer")
    asked = cluster.node("n3")
    for _ in range(3):
        code, said = cluster.cli("restore", folder, "--node", asked.entry["http"], "--nodes", 3, timeout=90)
        say(code, said)
        if not code:
            break
    is_served = wait_for(lambda: cluster.http("GET", filler.acknowledged[0], node=asked)[0] == 200, 5)
    cluster.shut_down()
    return not is_served and f"with {small} small, nothing is served: {said.splitlines()[-1]}"


verdict([problem_with("n2"), problem_with("n1")], "both restores ended")
