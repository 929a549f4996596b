#!/usr/bin/env -S python3 -B
"""Each node's disk fails one sync, with EIO, and works from then on. It is the last sync of a store's flush: that of the MANIFEST.

RocksDB has by then appended the record that names the new file. It takes the ingestion for failed, and deletes that file, but the
record can still be read. So when the replica starts over, its store names a file that is gone, and is set aside as damaged. The log
was trimmed long ago, so with that on every replica all three databases are gone. One node alone needs just the one failed sync.

docs/guarantees.md covers "a disk fills, hangs or fails a sync" on "any number of nodes": it may cost time, but no acknowledged write.
Every row must be readable again, by itself or after a restart. With CONTROL=1 an earlier sync of the same flush fails.
NODES sets the size of the cluster. It needs `cc`.
"""
import glob
import os
import tempfile
import time

from lib import Cluster, need, say, sh, verdict, wait_for

ROWS = [f"/v1/tables/t/rows/p{k}/s" for k in range(20)]

scratch = tempfile.TemporaryDirectory(prefix="stratum-defect-")
shim, trigger = f"{scratch.name}/failed_sync.so", f"{scratch.name}/fail"
sh("cc", "-shared", "-fPIC", "-o", shim, f"{os.path.dirname(os.path.abspath(__file__))}/lib/store_failed_sync.c")
# A flush syncs its file, the MANIFEST, the file again, the store's folder, and the MANIFEST again.
env = {"LD_PRELOAD": shim, "FAIL_SYNC_FILE": trigger, "FAIL_SYNC_OF": "MANIFEST",
       "FAIL_SYNC_AFTER": ".sst" if os.environ.get("CONTROL") else "generation-1"}
cluster = Cluster(nodes=int(os.environ.get("NODES", "3")), shards=1, tune={"flush_every": "1s"}, env=env)
cluster.ok("PUT", "/v1/tables/t")
for row in ROWS:
    cluster.ok("PUT", row, {"v": 1})
time.sleep(5)  # The stores are flushed, and the log trimmed.


def has_failed(node):
    with open(node.log, errors="replace") as log:
        return "the disk fails a sync" in log.read()


def have_all_failed():
    cluster.http("PUT", "/v1/tables/t/rows/other/s", {"v": 2})
    return all(map(has_failed, cluster.nodes))


def has_every_row():
    return all(cluster.http("GET", row)[0] == 200 for row in ROWS)


open(trigger, "w").close()
need(wait_for(have_all_failed, 30), "some node made no such sync")
os.remove(trigger)
time.sleep(8)  # The replicas start over.
if not wait_for(has_every_row, 20):
    say("status says", cluster.findings())
    cluster.kill(*cluster.nodes)
    cluster.start(*cluster.nodes)
aside = [os.path.relpath(path, cluster.dir) for node in cluster.nodes for path in glob.glob(f"{node.data}/stores/*.damaged")]
verdict([not wait_for(has_every_row, 20) and f"after one failed sync on each disk, and a restart, a get is told {cluster.http('GET', ROWS[0])}; "
         f"set aside: {aside}"], "every row is there")
