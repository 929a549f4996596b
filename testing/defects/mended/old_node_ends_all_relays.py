#!/usr/bin/env -S python3 -B
"""One of eight nodes is dead while the others go from OLD (the last release) to this build. Making an instance says "upgrade or drain" it,
so it is drained. The instance is made, and every node takes its clients. Then the dead machine is mended, and boots with its old program.

The cluster takes it back, though it is drained and holds nothing. From then on no node relays: each one without a replica hangs up on every
client of every instance, the defaults too. Status calls the cluster healthy, and those nodes pass /healthz. "Every node takes ZooKeeper and
etcd clients", and no old node "joins afterwards": the seven upgraded nodes must go on taking writes. With CONTROL=1 it boots with this build.
"""
import os
import signal
import time

from lib import STRATUM, Cluster, need, say, verdict, wait_for
from lib import cluster as clusters
from lib.instance_backups import PORT, SMALL, put, store_at


def takes_write(node):
    try:
        return put(store_at(node), "k")
    except OSError:
        return False


clusters.STRATUM = os.path.abspath(need(os.environ.get("OLD"), "set OLD to the program of the last release"))
cluster = Cluster(nodes=8, shards=1, tune={**SMALL, "replace_after": "5s"})
clusters.STRATUM = STRATUM
*others, late = cluster.nodes
cluster.kill(late)
for node in others:
    node.stop(signal.SIGTERM)
    node.entry["argv"][0] = STRATUM
    node.start()
    need(wait_for(lambda: not cluster.unhealthy(node), 60), f"{node} did not come back")
cluster.must("node", "drain", late.id)
cluster.must("instance", "create", "kv", "staging", "--port", PORT)
need(wait_for(lambda: all(map(takes_write, others)), 40), "not every node takes the instance's clients to begin with")

if os.environ.get("CONTROL"):
    late.entry["argv"][0] = STRATUM
late.start()
time.sleep(6)
wait_for(lambda: all(map(takes_write, others)), 15)
closed = [node for node in others if not takes_write(node)]
say(cluster.must("node", "list"))
verdict([closed and f"since the drained {late} came back, {closed} take no client; {cluster.unhealthy(*closed) or 'none'} of them fail "
                    f"/healthz, and status finds {cluster.findings(*others) or 'nothing'}"], "every upgraded node takes writes")
