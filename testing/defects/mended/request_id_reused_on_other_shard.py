#!/usr/bin/env -S python3 -B
"""A different write under a used session and request ID must be refused, on whichever shard its partition is.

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
