#!/usr/bin/env -S python3 -B
"""A bare log is on etcd, which loses its data. As the guide says, an empty etcd is started, and `recover --accept-loss` is given.

It exits with 0 and says that the log "serves again". But the lost entries stay in the chain, so every reader waits at the first for
ever. The runbook says that `recover` then fails, and names the hole and the trim that ends it.
With CONTROL=1 those entries were trimmed before the loss, so there is no hole.
"""
import shutil
import time

from lib import Cluster, say, succeed, verdict
from lib.log_faults import CONTROL, append, create_log, read_log
from lib.ops_cluster import Etcd

cluster = Cluster(shards=1)
etcd = Etcd(cluster)
create_log(cluster, "journal")
etcd.take("journal")
append(cluster, "journal", [f"old {k}" for k in range(10)])
if CONTROL:
    cluster.must("log", "trim", "journal", 10)
time.sleep(1)
etcd.stop()
shutil.rmtree(f"{cluster.root}/etcd")
etcd.start()
time.sleep(2)

code, text = cluster.cli("recover", "--accept-loss")
say(f"recover exits with {code}: {text.splitlines()[-1]}")
if code != 0 and "log trim" in text:
    succeed("recover named the hole")
append(cluster, "journal", ["new"])
verdict(["new" not in read_log(cluster, "journal", 10)
         and f"recover exited with {code} and named no hole, but a reader never comes to an entry that was acknowledged since"],
        "the log can be read")
