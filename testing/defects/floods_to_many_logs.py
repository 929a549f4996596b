#!/usr/bin/env -S python3 -B
"""One client sends entries of 1 MiB to 200 bare logs at once, through every node, for six seconds.

Each log has a congestion window of its own, of 1 MiB at least. So only the client's budget bounds what queues for the disks and links
that all shards share, and every database waits behind it. A bystander must not wait for over 2 s. On a fast and idle disk it may not.
CONTROL=1 sends all of it to one log.
"""
import os
import time
from concurrent.futures import ThreadPoolExecutor

from lib import Cluster, must_withstand, need, wait_for
from lib.wire import field, framed

STREAMS, LOGS, THREADS = 200, 1 if os.environ.get("CONTROL") else 200, 16
CREATE, APPEND, ENTRY = "/stratum.log.v1.Logs/Create", "/stratum.log.v1.Logs/Append", field(2, os.urandom(1 << 20))

cluster = Cluster(nodes=3)
admin = cluster.tables()
for log in range(LOGS):
    need(wait_for(lambda: admin.call(CREATE, field(1, f"l{log}")), 30), "a log was not made")


def flood(first, deadline):
    connections = {k: cluster.tables(cluster.nodes[k % 3], timeout=10) for k in range(first, STREAMS, THREADS)}
    streams = {k: connection.open(APPEND) for k, connection in connections.items()}
    while time.monotonic() < deadline:
        for k, connection in connections.items():
            connection.write(streams[k], framed(field(1, f"l{k % LOGS}") + ENTRY))
            connection.flush()


def client():
    with ThreadPoolExecutor(THREADS) as pool:
        list(pool.map(flood, range(THREADS), [time.monotonic() + 6] * THREADS))
    return "sent its flood"


must_withstand(cluster, client)
