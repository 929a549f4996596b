#!/usr/bin/env -S python3 -B
"""A client's cluster is out of its reach for a while. A copy of it is restored for staging, at the address of the client's only seed.

The client must not write there. The cause: it must follow a restore that replaces its cluster, and that sends it the very same messages.
With CONTROL=1 the address stays silent.
"""
import os

from lib import Cluster, need, say, verdict
from lib.backups import start_backup
from lib.instance_backups import SMALL
from lib.serving_clients import GoClient

cluster = Cluster(nodes=1, shards=1, tune=SMALL)
cluster.ok("PUT", "/v1/tables/t")
client = GoClient(cluster, [cluster.nodes[0].entry["table"]])
need(client.order("add p s 30000") == "ok 1", "an add failed")
folder = start_backup(cluster)
cluster.kill(*cluster.nodes)
if not os.environ.get("CONTROL"):
    Cluster(nodes=1, tune=SMALL, command=("restore", folder, "--yes"))
say(answer := client.order("add p s 15000"))
verdict([answer.startswith("ok") and "another cluster has acknowledged the client's write"], "the write is refused")
