#!/usr/bin/env -S python3 -B
"""A client with a certificate holds a lock, and keeps trying a server that is full. So does a client with a password, which is slow to log in.

namespace.md: "A server that is full renews the session of each client that it turns away." The lock must stay. With CONTROL=1 the other logs in at once.
"""
import os
import time

from lib import Cluster, in_background, need, verdict
from lib.import_sources import attempt
from lib.security_logins import CONTROL, PASSWORDS, Session, add_user
from lib.wire import CREATE, EPHEMERAL, create

ROOM, TIMEOUT, PATIENCE = 100, 4, 30
DELAY, OTHERS = 0 if CONTROL else float(os.environ.get("DELAY", "2")), int(os.environ.get("OTHERS", "20"))

cluster = Cluster(nodes=3, tls=True, tune={**PASSWORDS, "zookeeper_connections_max": ROOM})
first, full, other = (cluster._address(node, "zookeeper") for node in cluster.nodes)
add_user(cluster, "app", "secret", {"right": "write", "on": "namespace"})
cluster.add_client("holder", {"right": "write", "on": "namespace"})
crowd = []
while len(crowd) <= ROOM and (one := attempt(lambda: Session(cluster, "root", full, seconds=40, timeout=2))):
    crowd.append(one)
need(ROOM - 2 <= len(crowd) <= ROOM, "the server did not fill up")


def keep_trying(old):
    def once():
        back = Session(cluster, None, full, 40, resume=(old.id, old.password))
        time.sleep(DELAY)
        back.log_in("app", "secret")
    while True:
        attempt(once)
        time.sleep(0.5)


for _ in range(OTHERS):
    session = Session(cluster, None, first, 40)
    need(session.log_in("app", "secret"), "the login was refused")
    session.hang_up()
    in_background(keep_trying, session)
    time.sleep(0.5 / OTHERS)
witness, holder = Session(cluster, "root", other), Session(cluster, "holder", first, TIMEOUT)
need(holder.call(CREATE, create("/lock", flags=EPHEMERAL))[0] == 0, "the lock was refused")
holder.hang_up()
left, tries = time.monotonic(), 0
while (is_held := witness.exists("/lock")) and time.monotonic() < left + PATIENCE:
    tries += 1
    attempt(lambda: Session(cluster, "holder", full, TIMEOUT, resume=(holder.id, holder.password), timeout=1))
    time.sleep(1)
verdict([not is_held and f"a live client lost its lock after {time.monotonic() - left:.1f} s and {tries} tries at a full server"],
        f"the lock was kept through {tries} tries")
