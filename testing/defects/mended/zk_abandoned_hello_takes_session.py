#!/usr/bin/env -S python3 -B
"""A paused node has yet to accept a connection on which a client has sent a hello, and which it has closed. The node wakes.

It must drop that hello. Otherwise the session is resumed for nobody, and its client is thrown off the connection that it uses.
"""
import signal
import socket
from pathlib import Path

from lib import Cluster, need, verdict, wait_for
from lib.compat_clients import Session
from lib.import_sources import attempt
from lib.load_offer import metric
from lib.wire import i32, i64, string

ROUNDS = 10

cluster = Cluster(nodes=1)
node, address, thrown_off, sessions = cluster.nodes[0], cluster._address(None, "zookeeper"), 0, []
for number in range(ROUNDS):
    sessions.append(session := Session(address))
    hangups = metric(cluster, node, "namespace_hangups")
    node.send(signal.SIGSTOP)
    need(wait_for(lambda: all(") T " in it.read_text() for it in Path(f"/proc/{node.pid}/task").glob("*/stat")), 20), "it does not pause")
    with socket.create_connection(address) as connection:
        connection.sendall(string(i32(0) + i64(0) + i32(40_000) + i64(session.id) + string(session.password)))
    node.send(signal.SIGCONT)
    need(wait_for(lambda: metric(cluster, node, "namespace_hangups") != hangups, 20), "the node does not see the connection")
    thrown_off += attempt(lambda: session.make(f"/{number}")) != 0
verdict([thrown_off and f"{thrown_off} of {ROUNDS} abandoned hellos took their sessions"], "no abandoned hello took a session")
