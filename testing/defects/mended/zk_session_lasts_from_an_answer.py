#!/usr/bin/env -S python3 -B
"""A session must last a whole timeout from an answered ping or call, also if that server then fails (N19, N5).

Sessions of 40 s each hold an ephemeral node, and speak every 13 s, as Java's client does. The leader is killed twice, 6 s apart.
One session at the next leader's node then gets its answer, and the node is killed. The client comes back 38 s after the answer, as
Java's does if that machine and the next that it tries are silent. It must still have its session.

PING=1 pings instead, with `zookeeper_spreads_sessions`. PACE sets the 13 s. CONTROL=1 leaves the first two kills out.
"""
import os
import time

from lib import Cluster, need, say, verdict, wait_for, wire
from lib.compat_clients import PING, Session
from lib.log_faults import CONTROL

TIMEOUT, PACE, RETURN, PINGS = 40, int(os.environ.get("PACE", "13")), 38, bool(os.environ.get("PING"))
cluster = Cluster(tune={"store_memory_mib": 64, "balance_after": "1h"} | ({"zookeeper_spreads_sessions": True} if PINGS else {}))


def address(node):
    return cluster._address(node, "zookeeper")


def leader():
    return cluster.node(need(wait_for(lambda: cluster.shard()["sequencer"], 20), "nobody leads"))


def fail_over():
    if not CONTROL:
        cluster.kill(old := leader())
        time.sleep(1.5)
        cluster.start(old)


def speak(session):
    if PINGS:
        session.send(PING)
        session.next()
    else:
        need(session.exists("/"), "no root")


Session(address(cluster.nodes[0]), TIMEOUT)
time.sleep(TIMEOUT * 1.5 if CONTROL else 3)
fail_over()
time.sleep(4)
second = leader()
sessions = {node: Session(address(node), TIMEOUT) for node in cluster.nodes if CONTROL or node is not second}
for node, session in sessions.items():
    need(session.make(f"/held-{node}", wire.EPHEMERAL) == 0, "no ephemeral node")
time.sleep(0.5)
for session in sessions.values():
    speak(session)
spoke = time.monotonic()
time.sleep(0.5)
fail_over()
time.sleep(spoke + PACE - 0.3 - time.monotonic())
last = leader()
session = need(sessions.get(last), "the killed node leads again")
time.sleep(max(0, spoke + PACE - time.monotonic()))
asked = time.monotonic()
speak(session)
cluster.kill(last)
say(f"{last} answered after {asked - spoke:.1f} s of silence, and was killed")
other = next(node for node in cluster.nodes if node not in (last, second))
time.sleep(5)
onlooker, gone = Session(address(other), TIMEOUT), None
while time.monotonic() < asked + RETURN:
    if not gone and not onlooker.exists(f"/held-{last}"):
        gone = time.monotonic() - asked
    time.sleep(0.1)
is_expired = Session(address(other), TIMEOUT, resume=session).is_expired
what = "ping" if PINGS else "call"
verdict([gone and f"a session of {TIMEOUT} s lost its ephemeral node {gone:.1f} s after an answered {what}", is_expired and "it is told that it has expired"],
        f"the session was there {RETURN} s after its {what}")
