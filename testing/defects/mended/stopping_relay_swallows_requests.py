#!/usr/bin/env -S python3 -B
"""A node that relays gets SIGTERM while an etcd client and a ZooKeeper client each send it 100 small writes a second.

The relay stops reading at once, but keeps each connection open and says nothing for 750 ms, though all answers have long gone
through. So the clients go on sending, and every write of that time hangs and then fails with an unknown outcome.

docs/operations.md: on SIGTERM a node "hangs up on each ZooKeeper client as soon as it owes it nothing", refuses new writes so that they
can go elsewhere, and takes under half a second. At most a few writes may cross the hang-up. CONTROL=1 stops a node with a replica.
"""
import signal
import time

from lib import Cluster, in_background, need, say, verdict, wire
from lib.compat_clients import Etcd, Session, put_request
from lib.log_faults import CONTROL

UNANSWERED_MAX = 20

cluster = Cluster(nodes=6)
cluster.must("shard", "move", "s1", "n1,n2,n3,n4,n5")
victim = next(node for node in cluster.roles()[2] if node.id != "n6") if CONTROL else cluster.node("n6")
time.sleep(2)
session, etcd = Session(cluster._address(victim, "zookeeper")), Etcd(cluster._address(victim, "etcd"))
need(session.make("/a") == 0 and etcd.put("a"), "ordinary writes are refused")
unanswered = {}


def keep_writing(name, client, send, receive):
    """At a steady rate, as many threads that share one connection do, until that ends."""
    waiting = unanswered[name] = []
    client.socket.settimeout(0.002)
    try:
        while True:
            waiting.append(send())
            time.sleep(0.008)
            try:
                while waiting:
                    receive(waiting[0])
                    waiting.pop(0)
            except TimeoutError:
                pass
    except OSError:
        client.hang_up()


def put():
    stream = etcd.send(wire.PUT, put_request("a"))
    etcd.flush()
    return stream


threads = [in_background(keep_writing, "ZooKeeper", session, lambda: session.send(wire.SET_DATA, wire.set_data("/a")),
                         lambda _: session.next()),
           in_background(keep_writing, "etcd", etcd, put, etcd.read)]
time.sleep(2)
need(all(thread.is_alive() for thread in threads), "a client was cut off too early")
began = time.monotonic()
victim.stop(signal.SIGTERM)
say(f"{victim} took {time.monotonic() - began:.2f} s to stop")
for thread in threads:
    thread.join(10)
counts = {name: len(waiting) for name, waiting in unanswered.items()}
verdict([count > UNANSWERED_MAX and f"{count} {name} writes got no answer" for name, count in counts.items()],
        f"writes with no answer: {counts}")
