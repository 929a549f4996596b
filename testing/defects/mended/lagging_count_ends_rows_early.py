#!/usr/bin/env -S python3 -B
"""While a shard's time is ahead of its corrected clocks, a row that is written after a quiet spell must still have its whole life.

docs/runbook.md, "A wrong wall clock": until the shard's time has caught up, rows with a time to live "last 7% longer".
Each node counts on from the log's time, but only from its own first poll after the correction. One node takes some writes, and the
shard is then idle for 3 s. The others, which have not counted, stamp rows with the old time. A write that the first node
takes at the same moment moves the time on by 3 s. That is a race, which a pause of the sequencer for 60 ms widens.

CONTROL=1 leaves the clocks right from the start.
"""
import os
import signal
import socket
import time

from lib import fail, need, succeed
from lib.false_clocks import ClockedCluster

QUIET = TTL = 3
cluster = ClockedCluster(tune={"store_memory_mib": 32})
cluster.ok("PUT", "/v1/tables/t")
sequencer, _, (counter, *_) = cluster.roles()
others = [node for node in cluster.nodes if node not in (counter, sequencer)]
PLAIN = "/v1/tables/t/rows/plain/s"

for attempt in range(1, 9):
    for node in cluster.nodes:
        cluster.set_wall_clock(node, 0 if os.environ.get("CONTROL") else 5 * attempt)
    for node in cluster.nodes:
        cluster.ok("PUT", PLAIN, {"v": 1}, node=node)
    time.sleep(0.2)
    for node in cluster.nodes:
        cluster.set_wall_clock(node, 0)
    for _ in range(40):
        cluster.ok("PUT", PLAIN, {"v": 2}, node=counter)
    time.sleep(QUIET)

    rows = [f"/v1/tables/t/rows/{node}/{attempt}" for node in others]
    calls = [*zip(others, (f"{row}?ttl_ms={TTL * 1000}" for row in rows)), (counter, PLAIN)]
    links = [socket.create_connection(cluster._address(node, "http"), 10) for node, _ in calls]
    time.sleep(0.2)
    sent = time.monotonic()
    sequencer.send(signal.SIGSTOP)
    for link, (node, path) in zip(links, calls):
        link.sendall(f'PUT {path} HTTP/1.1\r\nhost: {node.entry["http"]}\r\ncontent-length: 7\r\n\r\n{{"v":3}}'.encode())
        time.sleep(0.015)
    sequencer.send(signal.SIGCONT)
    need(all(link.recv(1000).startswith(b"HTTP/1.1 200") for link in links), "a write failed")
    while time.monotonic() < sent + TTL - 1:
        if any(cluster.http("GET", row)[0] == 404 for row in rows) and (lasted := time.monotonic() - sent) < TTL - 0.02:
            fail(f"in attempt {attempt}, a row with {TTL} s to live was gone after {lasted:.2f} s")
        time.sleep(0.02)
succeed("no row ended early")
