#!/usr/bin/env -S python3 -B
"""A shard of a table with a unique index loses all of its disks, and `recover` starts it empty. The table's first shard then goes down.

The shard that went back must know of the index without the first shard's help, and so take no two rows with one value.
With CONTROL=1 one replica keeps its disk.
"""
import os

from lib import Cluster, need, verdict, wait_for
from lib.instance_backups import SMALL

cluster = Cluster(nodes=15, shards=2, tune={**SMALL, "balance_after": "1h", "replace_after": "1h"})
first, own = cluster.nodes[10:], cluster.nodes[5:10]
cluster.must("shard", "move", "s1", ",".join(map(str, first)))
cluster.must("shard", "move", "s2", ",".join(map(str, own)))
cluster.ok("PUT", "/v1/tables/users?shards=2")
cluster.must("table", "index", "users", "email", "--unique")
for k in range(20):
    cluster.ok("PUT", f"/v1/tables/users/rows/old{k}/", {"email": f"old{k}"})
need(wait_for(lambda: cluster.shard("s2")["trimmed"] > 0, 60), "the log is not trimmed")
cluster.kill(*own)
for node in own[1:] if os.environ.get("CONTROL") else own:
    node.wipe()
cluster.start(*own)
need(wait_for(lambda: cluster.cli("recover", "--accept-loss")[0] == 0, 120), "no recovery")
cluster.kill(*first)


def put(partition, columns):
    return cluster.http("PUT", f"/v1/tables/users/rows/{partition}/", columns, node=own[0], timeout=1)[0] == 200


on_own = [k for k in range(24) if put(f"plain{k}", {"name": "no email"})]
need(len(on_own) > 1, "the shard that went back takes no plain writes")
twins = [k for k in on_own if put(f"plain{k}", {"email": "ada@example.org"})]
verdict([len(twins) > 1 and f"{len(twins)} rows were given the same unique value"], "the unique index let no duplicate in")
