#!/usr/bin/env -S python3 -B
"""Three disks of five are lost. Once `stratum recover` has rebuilt the MetaStore, and while it works on a shard, that shard is told to split.

The child is left down, and `recover` fails and names it. A second `recover` brings it up with every row, but the first must do so.
With CONTROL=1 nobody asks for a split, and the script passes.
"""
import os
import time
from pathlib import Path

from lib import Cluster, in_background, verdict, wait_for
from lib.ops_cluster import at, row

cluster = Cluster(tune={"flush_every": "1s"})
(first, second), lost = cluster.nodes[:2], cluster.nodes[2:]
cluster.ok("PUT", "/v1/tables/t")
for k in range(30):
    cluster.ok("PUT", row(k), {"v": k})
time.sleep(3)
cluster.kill(*lost)
for node in lost:
    node.wipe()
cluster.start(*lost)
time.sleep(3)


def split():
    wait_for(lambda: "an operator has rebuilt" in Path(first.log).read_text(), 60, pause=0.01)
    time.sleep(1)
    cluster.cli("shard", "split", "s1", *at(second), timeout=20)


if not os.environ.get("CONTROL"):
    in_background(split)
code, said = cluster.cli("recover", "--accept-loss", *at(first), timeout=120)
verdict([code != 0 and f"recover says: {said.splitlines()[-1]}"], "every shard serves")
