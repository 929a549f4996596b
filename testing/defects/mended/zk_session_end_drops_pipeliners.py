#!/usr/bin/env -S python3 -B
"""Eight clients each work in a folder of their own: make a child, read the folder, delete the child, sent without waiting.
Elsewhere in the tree, a session with 3,000 ephemeral nodes is closed.

They share no node with it and pass no limit of namespace.md, so they must keep their connections. With CONTROL=1 the session has 1,000 nodes.
"""
import os
import time

from lib import Cluster, in_background, need, verdict, wire
from lib.compat_clients import DELETE_NODE, GET_DATA, Session
from lib.wire import i32, string

COUNT, ROUNDS, WORKERS = 1000 if os.environ.get("CONTROL") else 3000, 10, 8
cluster = Cluster(nodes=3, shards=1)
addresses = [cluster._address(node, "zookeeper") for node in cluster.nodes]
Session(addresses[0]).make_many(["/service"] + [f"/own{k}" for k in range(WORKERS)])
dropped = []


def work(k):
    session, folder = Session(addresses[k % 3]), f"/own{k}"
    calls = [(wire.CREATE, wire.create(f"{folder}/x")), (GET_DATA, string(folder) + b"\0"), (DELETE_NODE, string(f"{folder}/x") + i32(-1))]
    while is_running:
        try:
            session.socket.sendall(b"".join(session.request(*call) for call in calls))
            for _ in calls:
                session.next()
        except OSError:
            dropped.append(k)
            session = Session(addresses[k % 3], resume=session)


is_running = True
threads = [in_background(work, k) for k in range(WORKERS)]
for _ in range(ROUNDS):
    owner = Session(addresses[0])
    for k in range(0, COUNT, 500):
        steps = [wire.create(f"/service/{k + i}", flags=wire.EPHEMERAL) for i in range(500)]
        error, results = owner.call(wire.MULTI, wire.multi(wire.CREATE, steps))
        need(error == 0 and results[:4] != i32(-1), "ordinary creates are refused")
    time.sleep(0.1)
    owner.call(wire.CLOSE_SESSION)
is_running = False
for thread in threads:
    thread.join()
verdict([dropped and f"{ROUNDS} ends of an unrelated session cut the connections of {WORKERS} bystanders {len(dropped)} times"], "nobody was dropped")
