#!/usr/bin/env -S python3 -B
"""A transaction changes a global index. That is dropped, and the transaction is sent again in its session.

docs/http.md: a write that is sent again "gets the first answer". The session keeps a result for each of the index's entries too,
and only the path for indexed tables takes those off. With CONTROL=1 the index stays.
"""
import os

from lib import Cluster, verdict

cluster = Cluster(nodes=1)
cluster.ok("PUT", "/v1/tables/t")
cluster.must("table", "index", "t", "email", "--unique")
path = f"/v1/transactions?session={cluster.ok('POST', '/v1/sessions')['session']}&request=1"
parts = [{"table": "t", "partition": name, "mutations": [{"sort": "", "put": {"email": name}}]} for name in ("ada", "grace")]
first = cluster.ok("POST", path, parts)
if not os.environ.get("CONTROL"):
    cluster.must("table", "index", "t", "email", "--global", "--drop")
second = cluster.ok("POST", path, parts)
verdict([first != second and f"{len(parts)} parts were answered {first}, and then {second}"], "the retry got the first answer")
