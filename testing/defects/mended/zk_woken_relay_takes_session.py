#!/usr/bin/env -S python3 -B
"""Nodes that only relay are paused. Clients try to resume their sessions there, give up, close those connections, and resume
at a healthy replica. Then the relays wake.

A replica that wakes drops the hellos of clients that have gone. A relay passes each hello on first and its end afterwards, so the
frontend may resume the session for nobody. The client is then thrown off its healthy connection, and its requests get no answer.
A relayed client has every promise. It is a race, so there are many rounds. CONTROL=1 pauses nodes with replicas instead.
"""
import os
import signal
import time

from lib import Cluster, need, verdict
from lib.compat_clients import Session
from lib.wire import Connection, i32, i64, string

ROUNDS, TIMEOUT = 50, 30

cluster = Cluster(nodes=7)
cluster.must("shard", "move", "s1", "n1,n2,n3,n4,n5")
time.sleep(3)
home, *followers = (node for node in cluster.roles()[2] if node in cluster.nodes[:5])
sleepers = followers[:2] if os.environ.get("CONTROL") else cluster.nodes[5:]
healthy = cluster._address(home, "zookeeper")
thrown_off = 0
for _ in range(ROUNDS):
    sessions = [Session(cluster._address(node, "zookeeper"), TIMEOUT) for node in sleepers]
    for node in sleepers:
        node.send(signal.SIGSTOP)
    time.sleep(0.1)
    for node, session in zip(sleepers, sessions, strict=True):
        session.hang_up()
        attempt = Connection(cluster._address(node, "zookeeper"), None, 1)
        attempt.socket.sendall(string(i32(0) + i64(0) + i32(TIMEOUT * 1000) + i64(session.id) + string(session.password)))
        time.sleep(0.2)
        attempt.hang_up()
    sessions = [Session(healthy, TIMEOUT, session) for session in sessions]
    need(all(session.exists("/") for session in sessions), "the sessions did not move")
    for node in sleepers:
        node.send(signal.SIGCONT)
        time.sleep(0.3)
    for session in sessions:
        try:
            session.exists("/")
        except OSError:
            thrown_off += 1
        session.hang_up()
verdict([thrown_off and f"{thrown_off} of {2 * ROUNDS} clients lost their connections to a healthy node when another node woke"],
        "no abandoned hello took a session")
