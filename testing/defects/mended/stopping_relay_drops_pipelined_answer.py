#!/usr/bin/env -S python3 -B
"""A node that relays gets SIGTERM while ZooKeeper sessions each keep 200 pairs of a create and a getChildren under way.

That is what 200 threads do that take Curator's locks through one client. A listing holds back the write after it, so the replica's
frontend still had requests when the relay took it for idle. The relay hung up after 100 ms, and creates took effect unanswered.

docs/operations.md: a relay's clients "are hung up on once the requests that have begun are answered", or else after 750 ms.
CONTROL=1 stops a node with a replica.
"""
import itertools
import signal
import time

from lib import Cluster, in_background, need, say, verdict, wire
from lib.compat_clients import Session
from lib.log_faults import CONTROL

SESSIONS, PAIRS = 8, 200

cluster = Cluster(nodes=6, shards=1)
cluster.must("shard", "move", "s1", "n1,n2,n3,n4,n5")
victim = next(node for node in cluster.roles()[2] if node.id not in ("n1", "n6")) if CONTROL else cluster.node("n6")
time.sleep(2)


def keep_creating(name, waiting):
    session, numbers = Session(cluster._address(victim, "zookeeper"), timeout=5), itertools.count()
    try:
        while True:
            while len(waiting) < PAIRS:
                waiting.append(f"/{name}-{next(numbers)}")
                session.send(wire.CREATE, wire.create(waiting[-1]))
                session.send(wire.GET_CHILDREN, wire.string("/zookeeper") + b"\0")
            session.next()
            waiting.pop(0)
            session.next()
    except OSError:
        session.hang_up()


unanswered = [[] for _ in range(SESSIONS)]
threads = [in_background(keep_creating, k, waiting) for k, waiting in enumerate(unanswered)]
time.sleep(1)
need(all(thread.is_alive() for thread in threads), "a client was cut off too early")
began = time.monotonic()
victim.stop(signal.SIGTERM)
took = time.monotonic() - began
say(f"{victim} took {took:.2f} s to stop")
for thread in threads:
    thread.join(10)
time.sleep(1)
reader = Session(cluster._address(None, "zookeeper"))
made = sum(map(reader.exists, itertools.chain(*unanswered)))
verdict([made and took < 0.75 and f"{made} creates took effect and got no answer, and the node was gone after {took:.2f} s"],
        f"{made} creates took effect unanswered, after {took:.2f} s")
