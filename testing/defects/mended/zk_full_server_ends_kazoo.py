#!/usr/bin/env -S python3 -B
"""Clients that log in by password try to resume their session at a server that is full, while a crowd calls there too.

kazoo takes a hang-up during a login for a wrong password, and tries no other server. So a client that is welcomed must get every answer
of its login. It must then be served or hung up on, and keep its lock at the third server. With CONTROL=1 no server is full.
"""
import socket
import time

from lib import Cluster, need, verdict, wait_for
from lib.import_sources import attempt
from lib.security_logins import CONTROL, PASSWORDS, Session, add_user
from lib.wire import CREATE, EPHEMERAL, create

ROOM, CALLERS = 40, 20

cluster = Cluster(nodes=3, tls=True, tune={**PASSWORDS, "zookeeper_connections_max": ROOM})
first, full, third = (cluster._address(node, "zookeeper") for node in cluster.nodes)
add_user(cluster, "app", "secret", {"right": "write", "on": "namespace"})
crowd = []
try:
    while len(crowd) <= ROOM and not CONTROL:
        crowd.append(Session(cluster, "root", full, seconds=40, timeout=2))
except OSError:
    pass
need(CONTROL or ROOM - 2 <= len(crowd) <= ROOM, "the server did not fill up")
holder = Session(cluster, None, first, seconds=40)
need(holder.log_in("app", "secret") and holder.call(CREATE, create("/lock", flags=EPHEMERAL))[0] == 0, "the lock was refused")
cluster.kill(cluster.nodes[0])


def resume(address=full):
    return Session(cluster, None, address, seconds=40, resume=(holder.id, holder.password))


def trouble_beside(count):
    back = need(wait_for(lambda: attempt(resume), 30), "it was never welcomed")
    callers = [socket.create_connection(full) for _ in range(count)]
    time.sleep(0.5)
    try:
        need(back.log_in("app", "secret"), "the login was refused")
    except OSError as error:
        return f"beside {len(callers)} other callers, the server hung up during a login: {error}"
    try:
        return not back.exists("/lock") and "the server answered, but not that the lock is there"
    except OSError as error:
        return isinstance(error, TimeoutError) and "after the login the server neither answered nor hung up"


def holds_lock_at_third():
    moved = resume(third)
    return not moved.is_expired and moved.log_in("app", "secret") and moved.exists("/lock")


verdict([trouble_beside(0), not CONTROL and trouble_beside(CALLERS),
         not wait_for(lambda: attempt(holds_lock_at_third), 10) and "the client did not keep its lock at the server that had room"],
        "each login was answered, and the lock was kept")
