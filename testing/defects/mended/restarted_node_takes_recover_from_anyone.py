#!/usr/bin/env -S python3 -B
"""A cluster without TLS has had `auth enable`. One node restarts while the MetaStore is down, and so does not know the users.

It must refuse what brings the MetaStore up from a caller without the cluster's secret, and say so. With the secret it must take it.
"""
import time
import tomllib

from lib import Cluster, need, verdict, wait_for
from lib.security_logins import enable_auth

cluster = Cluster(nodes=3, shards=1, tune={"store_memory_mib": 64})
enable_auth(cluster, "of root")
node = cluster.nodes[0]
time.sleep(1)
cluster.kill(*cluster.nodes)
node.start()
need(wait_for(lambda: cluster.http("GET", "/healthz", node=node)[0], 30), f"{node} does not listen")

paths = ("init", "resume", "recover", "restore", "allow-growth", "losses")
taken = [path for path in paths if cluster.http("POST", f"/v1/{path}", {}, node=node, timeout=30)[0] != 403]
code, said = cluster.cli("recover", "--accept-loss") if not taken else (1, "secret")
with open(next(it for it in node.entry["argv"] if it.endswith(".toml")), "rb") as config:
    cluster.env["STRATUM_LOGIN"] = ":" + tomllib.load(config)["secret"]
_, said_with_secret = cluster.cli("recover")
verdict([taken and f"anyone may give {taken}", (code == 0 or "secret" not in said) and f"`recover` does not ask for the secret: {said}",
         "STRATUM_LOGIN" in said_with_secret and f"the secret is refused: {said_with_secret}"], "only the secret is taken")
