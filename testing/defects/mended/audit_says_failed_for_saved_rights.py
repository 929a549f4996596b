#!/usr/bin/env -S python3 -B
"""One node is down. One call takes a grant from a client, and makes it an administrator. The caller is told that this is saved, but not confirmed.

docs/audit-log.md: the log must say that too, and not only `failed`. CONTROL=1 leaves all nodes up.
"""
import os

from lib import Cluster, need, say, verdict
from lib.rights_audit import lines_of

WRITE, ADMIN = {"right": "write", "on": "table", "name": "t"}, {"right": "admin", "on": "cluster"}
cluster = Cluster(nodes=3, shards=1, tls=True, tune={"store_memory_mib": 64})
cluster.add_client("app", WRITE)
if not os.environ.get("CONTROL"):
    cluster.kill(next(node for node in cluster.roles()[2] if node is not cluster.nodes[0]))
lines = lines_of(cluster, lambda: say(cluster.http("POST", "/v1/access", {"client": "app", "revoke": [WRITE], "grant": [ADMIN]}, timeout=20)))
need(cluster.ok("GET", "/v1/access")["app"] == [ADMIN], "the change was not saved")
verdict([not any(it.startswith("done") or "saved" in it for it in lines) and f"app is an administrator, and the log says: {lines[-1:]}"],
        "the log says that the change was made")
