#!/usr/bin/env -S python3 -B
"""A dead client's session must end, also if failovers come more often than its timeout (N6, N21).

A session of 20 s holds an ephemeral node, pings once, and its client dies. Then every 12 s the leader is killed and started again, and 6 s
later the node that had the session is paused for 2 s. If that node leads, it is only paused. The ephemeral node must be gone after 150 s.

Cause: each new expiry leader gives every session its whole timeout. So does a pause of the replica that last renewed it.
CONTROL=1 leaves the pauses out, which is not enough.
"""
import signal
import time

from lib import Cluster, need, say, verdict, wait_for, wire
from lib.compat_clients import PING, Session
from lib.log_faults import CONTROL

TIMEOUT, PERIOD, SECONDS = 20, 12, 150
cluster = Cluster(tune={"store_memory_mib": 64})


def leader():
    return cluster.node(need(wait_for(lambda: cluster.shard()["sequencer"], 20), "nobody leads"))


def is_there():
    def look():
        try:
            session = Session(cluster._address(leader(), "zookeeper"), timeout=3)
            found = session.exists("/held")
            session.call(wire.CLOSE_SESSION)
            return [found]
        except OSError:
            return None
    return need(wait_for(look, 20), "the namespace does not answer")[0]


own = cluster.roles()[2][-1]
dead = Session(cluster._address(own, "zookeeper"), TIMEOUT)
need(dead.make("/held", wire.EPHEMERAL) == 0, "no ephemeral node")
dead.send(PING)
dead.next()
time.sleep(1)
dead.hang_up()
died = time.monotonic()
while (began := time.monotonic()) < died + SECONDS and is_there():
    if (old := leader()) is not own:
        cluster.kill(old)
        time.sleep(1.5)
        cluster.start(old)
    time.sleep(max(0, began + PERIOD / 2 - time.monotonic()))
    if not CONTROL:
        own.send(signal.SIGSTOP)
        time.sleep(2)
        own.send(signal.SIGCONT)
    say(f"{old} led, and {own} had the session")
    time.sleep(max(0, began + PERIOD - time.monotonic()))
took = time.monotonic() - died
verdict([is_there() and f"a session of {TIMEOUT} s still has its ephemeral node {took:.0f} s after its client died"], f"it was gone after {took:.0f} s")
