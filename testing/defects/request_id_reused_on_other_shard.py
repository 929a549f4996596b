#!/usr/bin/env -S python3 -B
"""A different write under a used session and request ID takes effect, if its partition is on another shard.

docs/guarantees.md, promise 4: "A different write under a used ID is refused as invalid." But each shard knows only the IDs that
it has applied. So one ID takes effect once on every shard, and whether a client's mistake is caught depends on a hash.

CONTROL=1 gives the table one shard.
"""
import os

from lib import Cluster, verdict

cluster = Cluster(shards=1 if os.environ.get("CONTROL") else 3, tune={"store_memory_mib": 32})
cluster.ok("PUT", "/v1/tables/t")
session = cluster.ok("POST", "/v1/sessions")["session"]
paths = [f"/v1/tables/t/rows/p{k}/s?session={session}&request=1" for k in range(20)]
cluster.ok("PUT", paths[0], {"v": 0})
taken = [path for path in paths[1:] if cluster.http("PUT", path, {"v": 1})[0] == 200]
verdict([taken and f"{len(taken)} other writes took effect under a used ID"], "every other write under the ID was refused")
