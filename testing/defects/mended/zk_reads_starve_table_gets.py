#!/usr/bin/env -S python3 -B
"""500 ZooKeeper sessions flood a node that has one thread with reads. A table client at the same address asks for 5,000 rows a second.

If the node takes turns only by connection, that client's few streams get almost none. No get may fail, be refused or take over a second.
With CONTROL=1 five sessions send the flood.
"""
import os
import selectors
import time

from lib import Cluster, need, say, verdict, wire
from lib.load_offer import Bench

SESSIONS, SECONDS, GET_DATA = 5 if os.environ.get("CONTROL") else 500, 10, 4
READS = wire.string(wire.i32(1) + wire.i32(GET_DATA) + wire.string("/") + b"\0") * 2000

cluster = Cluster(nodes=1, tune={"threads": 1, "store_memory_mib": 64})
sessions, selector = [cluster.zookeeper() for _ in range(SESSIONS)], selectors.DefaultSelector()
answers_bytes = 2000 * (20 + len(sessions[0].call(GET_DATA, wire.string("/") + b"\0")[1]))
gets = Bench(cluster, os.sched_getaffinity(0), "--reads", 100, "--keys", 1000, "--rate", 5000, "--threads", 1, "--seconds", 60)
gets.until_second(2)

received = dict.fromkeys((session.socket for session in sessions), 0)
for socket in received:
    selector.register(socket, selectors.EVENT_READ)
    socket.sendall(2 * READS)
end = time.monotonic() + SECONDS
while time.monotonic() < end:
    for key, _ in selector.select(1):
        socket = key.fileobj
        whole, received[socket] = divmod(received[socket] + len(need(socket.recv(1 << 18), "the node hung up")), answers_bytes)
        socket.sendall(whole * READS)

during = gets.seconds[2:]
say("gets a second:", [second.done for second in gets.seconds])
unserved, slowest_ms = sum(second.shed + second.failed for second in during), max(second.slowest_ms for second in during)
verdict([unserved and f"{unserved} gets failed or were refused", slowest_ms > 1000 and f"gets took up to {slowest_ms:.0f} ms"],
        f"gets took up to {slowest_ms:.0f} ms")
