#!/usr/bin/env -S python3 -B
"""Two recoveries go on without n4 and n5, whose wall clocks are a day behind. A third has only their disks and one empty node,
and its command is given on n4's machine.

Its revisions must not be below those that the first two gave out. It may be refused. With CONTROL=1 all clocks are right.
"""
import shutil
import time

from lib import need, say, succeed, verdict, wait_for, wire
from lib.false_clocks import ClockedCluster
from lib.log_faults import CONTROL
from lib.ops_cluster import at

cluster = ClockedCluster()
n1, n2, n3, n4, n5 = cluster.nodes
revisions = []
for running in [n1, n2, n3], [n1, n2, n3], [n4, n5, n3]:
    cluster.kill(*cluster.nodes)
    n3.wipe()
    for node in n4, n5:
        cluster.set_wall_clock(node, 0 if CONTROL else -86_400)
    cluster.start(*running)
    time.sleep(3)
    # A command that names a node's config gets that node's clocks.
    alias = shutil.copy(cluster.json, f"{cluster.root}/{running[0]}.toml")
    code, said = cluster.cli("recover", "--accept-loss", "--cluster", alias, *at(running[0]))
    if code:
        say(said)
        need(n4 in running and "--floor" in said, "the recovery failed")
        succeed("it asked for a floor")
    answer = need(wait_for(lambda first=running[0]: cluster.etcd(first).call(wire.PUT, wire.field(1, "lock")), 20), "a put was refused")
    revisions.append(wire.fields(wire.fields(answer)[1][0])[3][0])
verdict([revisions != sorted(revisions) and f"revisions fell: {revisions}"], "revisions rose")
