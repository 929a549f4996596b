#!/usr/bin/env -S python3 -B
"""A session's ID from e51ed8b holds only ten bits of a hash of its client's name, so one name in 1,024 passes for the owner's. Such a
stranger, if it learns the ID, reads the answers that were kept before the upgrade. And it writes first on a shard where the owner has
not, so that the owner is told that its session has expired.

STILL OPEN, and shown with OLD set to the program of e51ed8b, which then opens the sessions. Without OLD this passes.
"""
import os
import signal
import time

from lib import STRATUM, Cluster, need, verdict, wait_for
from lib import cluster as clusters

TWIN, PASSWORD = "twin382", "hunter2"

clusters.STRATUM = os.environ.get("OLD", STRATUM)
cluster = Cluster(nodes=1, shards=1, tls=True)
for who, table in (("owner", "secret"), (TWIN, "own")):
    cluster.ok("PUT", f"/v1/tables/{table}")
    cluster.add_client(who, {"right": "write", "on": "table", "name": table})
cluster.ok("PUT", "/v1/tables/secret/rows/p/s", {"password": PASSWORD})
used, unused, twins = (cluster.ok("POST", "/v1/sessions", who=who)["session"] for who in ("owner", "owner", TWIN))
need(int(used[28:32], 16) % 1024 == int(twins[28:32], 16) % 1024, "the two names do not share their bits")


def write(who, table, session):
    return cluster.http("POST", f"/v1/tables/{table}/rows/p?session={session}&request=1", [{"sort": "s", "add": {"n": 1}}], who=who)


need(PASSWORD in str(write("owner", "secret", used)), "the owner's answer does not show the row")
node = cluster.nodes[0]
node.stop(signal.SIGTERM)
node.entry["argv"][0] = STRATUM
node.start()
need(wait_for(lambda: not cluster.unhealthy(), 60), "the node did not come back")
for _ in range(3):  # A write raises the shard's format.
    cluster.ok("PUT", "/v1/tables/own/rows/other/s", {})
    time.sleep(1)

seen = write(TWIN, "own", used)
write(TWIN, "own", unused)
code, told = write("owner", "secret", unused)
verdict([PASSWORD in str(seen) and "the stranger read an answer from before the upgrade",
         code != 200 and f"the owner cannot use its session: {told}"], "the stranger saw nothing, and spoiled nothing")
