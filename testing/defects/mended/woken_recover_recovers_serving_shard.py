#!/usr/bin/env -S python3 -B
"""A shard has lost three disks. The node that runs `recover --accept-loss` freezes while it probes the shards. The operator leaves it hanging, gives it again at
another node, and it succeeds. Clients write. The first node wakes, and recovers the serving shard once more: revisions leap, and watches lose their cursors.

docs/runbook.md: "It leaves alone the shards that serve." But an attempt finds its losses before it announces itself, so the earlier one counts
as the later. With CONTROL=1 the node freezes with no command.
"""
import os
import signal
import time

from lib import STRATUM, Cluster, need, say, verdict, wait_for
from lib.instance_backups import SMALL
from lib.json_gateway import Gateway, coded
from lib.ops_cluster import at

CONTROL = bool(os.environ.get("CONTROL"))
cluster = Cluster(nodes=8, shards=1, tune=SMALL)
(frozen, other), lost = cluster.nodes[:2], cluster.nodes[5:]
cluster.must("table", "create", "t")
cluster.must("table", "feed", "t", "--keep", "1h")
cluster.must("shard", "move", "s1", "n1,n2,n6,n7,n8")
cluster.kill(*lost)
for node in lost:
    node.wipe()
cluster.start(*lost)
time.sleep(2)
if not CONTROL:
    first = cluster.spawn(STRATUM, "recover", "--accept-loss", *at(frozen), output="recover.log")
    need(wait_for(lambda: "At risk" in cluster.output("recover.log"), 30, 0.01), "nothing is down")
    time.sleep(7)
frozen.send(signal.SIGSTOP)
say(cluster.ok("POST", "/v1/recover", {"accept_loss": True, "now": int(time.time() * 1000)}, node=other, timeout=60))
etcd = Gateway(cluster._address(other, "etcd"))


def put():
    return int(etcd.must("kv/put", key=coded("k"), value=coded("v"))["header"]["revision"])


before = put()
cursor = cluster.must("table", "watch", "t", "--once", *at(other, "table")).split()[-1]
frozen.send(signal.SIGCONT)
if not CONTROL:
    first.wait(40)
    say("the first command says:", cluster.output("recover.log").splitlines()[-1])
time.sleep(3)
after = put()
code, said = cluster.cli("table", "watch", "t", "--once", "--after", cursor, *at(other, "table"))
verdict([after != before + 1 and f"the serving shard was recovered again: its revision leapt by {after - before}",
         code != 0 and f"a cursor from after it gets: {said}"], "the serving shard is left alone")
