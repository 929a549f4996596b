#!/usr/bin/env -S python3 -B
"""A client that logs in by password holds a lock. Its node is killed, and it keeps trying a server that is full.

docs/namespace.md: "A server that is full renews the session of each client that it turns away." The lock must stay.
With CONTROL=1 the client has a certificate.
"""
import time

from lib import Cluster, need, verdict
from lib.security_logins import CONTROL, PASSWORDS, Session, add_user
from lib.wire import CREATE, EPHEMERAL, create

ROOM, TIMEOUT, PATIENCE = 40, 6, 30

cluster = Cluster(nodes=3, tls=True, tune={**PASSWORDS, "zookeeper_connections_max": ROOM})
doomed, full, other = (cluster._address(node, "zookeeper") for node in cluster.nodes)
add_user(cluster, "app", "app's", {"right": "write", "on": "namespace"})
cluster.add_client("app")
who = "app" if CONTROL else None
crowd = []
try:
    while len(crowd) <= ROOM:
        crowd.append(Session(cluster, "root", full, seconds=40, timeout=2))
except OSError:
    pass
need(ROOM - 2 <= len(crowd) <= ROOM, "the server did not fill up")
witness, holder = Session(cluster, "root", other), Session(cluster, who, doomed, TIMEOUT)
need(holder.log_in("app", "app's") and holder.call(CREATE, create("/lock", flags=EPHEMERAL))[0] == 0, "the lock was refused")

cluster.kill(cluster.nodes[0])
killed, tries = time.monotonic(), 0
while (is_held := witness.exists("/lock")) and time.monotonic() < killed + PATIENCE:
    tries += 1
    try:
        Session(cluster, who, full, TIMEOUT, resume=(holder.id, holder.password), timeout=1).log_in("app", "app's")
    except OSError:
        pass
    time.sleep(0.5)
verdict([not is_held and f"a live client lost its lock after {time.monotonic() - killed:.1f} s and {tries} tries at a full server"],
        f"the lock was kept through {tries} tries")
