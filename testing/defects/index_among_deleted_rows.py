#!/usr/bin/env -S python3 -B
"""A table's owner deletes rows by the million, which need not exist, and then makes an index.

The first step of its building looks for a row, and passes every deleted one in apply, which no meter can count. A bystander must not wait
for over 2 s. The node has large buffers, so that an empty store keeps as many deletions as one of a gigabyte does with the usual ones.
With CONTROL=1 the index is another table's.
"""
import os
import time
from concurrent.futures import ThreadPoolExecutor

from lib import STALL_MAX, Bystander, Cluster, need, say, verdict, wait_for
from lib.wire import field, write

WRITE = "/stratum.table.v1.TableStore/Write"
ROWS, WRITERS, WRITES_EACH, ROUNDS, PARTITION = 5000, 4, 150, 4, b"........"
INDEX = f"/v1/tables/{'other' if 'CONTROL' in os.environ else 't'}/indexes/c"
DELETES = write("t", [field(1, field(1, PARTITION) + field(2, str(row))) + field(5, b"") for row in range(ROWS)])

cluster = Cluster(nodes=1, tune={"store_memory_mib": 4096, "flush_every": "10m"}, memory_gb=6)
for table in ("t", "other", "bystander"):
    cluster.ok("PUT", f"/v1/tables/{table}")


def delete_rows(_):
    tables = cluster.tables()
    return ROWS * sum(tables.call(WRITE, DELETES.replace(PARTITION, os.urandom(8))) is not None for _ in range(WRITES_EACH))


deleted = 0
for _ in range(ROUNDS):
    with ThreadPoolExecutor(WRITERS) as pool:
        deleted += sum(pool.map(delete_rows, range(WRITERS)))
    bystander = Bystander(cluster)
    need(wait_for(lambda: not bystander.unserved(), 20), "the bystander is not served to begin with")
    cluster.ok("PUT", INDEX, timeout=60)
    time.sleep(2 * STALL_MAX)
    stall, bystander.is_running = bystander.stall(), False
    say(f"after {deleted} deletions a bystander waited {stall:.1f} s")
    if stall > STALL_MAX:
        break
    cluster.ok("DELETE", INDEX)
verdict([stall > STALL_MAX and f"after {deleted} deletions, a new index had a bystander wait {stall:.1f} s"],
        f"after {deleted} deletions, a bystander waited {stall:.1f} s")
