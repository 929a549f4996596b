#!/usr/bin/env -S python3 -B
"""Three of five nodes lose their disks. Of the two stores that are left, one has a wrong bit in a block that nobody has read.

`stratum recover --accept-loss` takes that one for sound, and the shard goes on from it. No other node accepts its snapshot, so
the command waits for an hour, and the intact store stays behind the gap. It must end, with every row.
With CONTROL=1 no bit is wrong.
"""
import glob
import os
import time

from lib import Cluster, need, verdict, wait_for

ROWS, COLUMNS = [f"/v1/tables/t/rows/p/{k}" for k in range(20)], {"text": os.urandom(2500).hex()}

cluster = Cluster(nodes=5, shards=1, tune={"flush_every": "1s"})
cluster.ok("PUT", "/v1/tables/t")
for row in ROWS:
    cluster.ok("PUT", row, COLUMNS)
time.sleep(10)  # The stores are flushed, and the log trimmed.
cluster.kill(*cluster.nodes)
for node in cluster.nodes[1:4]:
    node.wipe()
files = glob.glob(f"{cluster.nodes[4].data}/stores/s1/*/*.sst")
need(files, "the store was not flushed")
if not os.environ.get("CONTROL"):
    with open(max(files, key=os.path.getsize), "r+b") as file:
        content = bytearray(file.read())
        content[len(content) // 2] ^= 1
        file.seek(0)
        file.write(content)
cluster.start(*cluster.nodes)
time.sleep(5)


def has_every_row():
    answers = (cluster.http("GET", row) for row in ROWS)
    return all(code == 200 and row["columns"] == COLUMNS for code, row in answers)


code, said = cluster.cli("recover", "--accept-loss", timeout=60)
verdict([code != 0 and f"`recover`: {said[-200:]}", not wait_for(has_every_row, 5) and "some rows cannot be read"], "every row is there")
