#!/usr/bin/env -S python3 -B
"""A client's cluster is out of its reach, and a new cluster with a table of the same name is founded at the address of its only seed.

No restore made that one, so the client must not write there. With CONTROL=1 the address stays silent.
"""
import os

from lib import Cluster, need, say, verdict
from lib.instance_backups import SMALL
from lib.serving_clients import GoClient

cluster = Cluster(nodes=1, shards=1, tune=SMALL)
cluster.ok("PUT", "/v1/tables/t")
client = GoClient(cluster, [cluster.nodes[0].entry["table"]])
need(client.order("add p s 30000") == "ok 1", "an add failed")
cluster.kill(*cluster.nodes)
if not os.environ.get("CONTROL"):
    Cluster(nodes=1, shards=1, tune=SMALL).ok("PUT", "/v1/tables/t")
say(answer := client.order("add p s 15000"))
verdict([answer.startswith("ok") and "another cluster has acknowledged the client's write"], "the write is refused")
