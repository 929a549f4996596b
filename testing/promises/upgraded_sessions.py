#!/usr/bin/env -S python3 -B
"""S3, R5: the program of e51ed8b (OLD) opens sessions and keeps an answer. Its IDs hold only ten bits of a hash of their client's name.

After an upgrade, a stranger whose name shares those bits must not read that answer, nor change what the owner is told by writing first.
The owner may be told that its sessions have expired, but then its write must have no effect, and none may take effect twice.
"""
import os
import time

from common import STRATUM, Cluster, await_health, clusters, need, restart, verdict

TWIN, PASSWORD = "twin382", "hunter2"

clusters.STRATUM = need(os.environ.get("OLD"), "set OLD to the program of e51ed8b")
cluster = Cluster(nodes=1, shards=1, tls=True)
for who, table in (("owner", "secret"), (TWIN, "own")):
    cluster.ok("PUT", f"/v1/tables/{table}")
    cluster.add_client(who, {"right": "write", "on": "table", "name": table})
cluster.ok("PUT", "/v1/tables/secret/rows/p/s", {"password": PASSWORD})
used, touched, untouched, twins = (cluster.ok("POST", "/v1/sessions", who=who)["session"] for who in ("owner", "owner", "owner", TWIN))
need(int(used[28:32], 16) % 1024 == int(twins[28:32], 16) % 1024, "the two names do not share their bits")


def write(who, table, session):
    return cluster.http("POST", f"/v1/tables/{table}/rows/p?session={session}&request=1", [{"sort": "s", "add": {"n": 1}}], who=who)


need(PASSWORD in str(first := write("owner", "secret", used)), "the owner's answer does not show the row")
restart(cluster.nodes[0], STRATUM)
await_health(cluster)
for _ in range(3):  # A write raises the shard's format.
    cluster.ok("PUT", "/v1/tables/own/rows/other/s", {})
    time.sleep(1)

seen = write(TWIN, "own", used)
write(TWIN, "own", touched)
retried, *told = (write("owner", "secret", session) for session in (used, touched, untouched))
codes = [code for code, _ in told]
fresh = write("owner", "secret", cluster.ok("POST", "/v1/sessions", who="owner")["session"])
count = cluster.ok("GET", "/v1/tables/secret/rows/p/s")["columns"]["n"]
verdict([PASSWORD in str(seen) and "the stranger read an answer from before the upgrade",
         codes not in ([200, 200], [410, 410]) and f"with and without the stranger's write, the owner is told {told}",
         retried != first and retried[0] != 410 and f"the owner's retry is told {retried}",
         fresh[0] != 200 and f"in a new session the owner is told {fresh}",
         count != 2 + codes.count(200) and f"{2 + codes.count(200)} writes were acknowledged, and {count} took effect"],
        f"the stranger saw nothing and changed nothing; the owner's old sessions {'go on' if codes[0] == 200 else 'have expired'}")
