#!/usr/bin/env -S python3 -B
"""A node freezes while its `instance restore` opens the backup. The operator's terminal is lost, so no close reaches the node. They repeat it at
another node, look at the old data, and drop the instance. Both succeed. The node wakes: the instance is back, and serves its old data.

docs/operations.md: a command "may still take effect, as when its node was frozen and wakes. […] A drop also voids a late `instance create` or
`instance restore`." So the ticket is not checked only as they begin. With CONTROL=1 the frozen node is killed and started.
"""
import fcntl
import os
import signal
import time

from lib import STRATUM, Cluster, need, say, verdict, wait_for
from lib.backups import start_backup
from lib.instance_backups import OTHER_PORT, PORT, keys, listed, put, store_at
from lib.ops_cluster import at

cluster = Cluster(nodes=3, shards=1)
other, _, frozen = cluster.nodes
cluster.must("instance", "create", "kv", "staging", "--port", PORT)
need(put(store_at(other), "key"), "the instance takes no write")
folder = start_backup(cluster, "--ship-every", "300ms")
restore = ("instance", "restore", "staging", folder, "--at", cluster.must("backup", "wait"), "--to", "old", "--port", OTHER_PORT)
cluster.must("backup", "stop")

# The command reads the backup itself first. After that, a lease on a file shows when the node opens it.
signal.signal(signal.SIGIO, signal.SIG_IGN)
frozen.send(signal.SIGSTOP)
first = cluster.spawn(STRATUM, *restore, *at(frozen), output="restore.log")
need(wait_for(lambda: "is sound" in cluster.output("restore.log"), 10, 0.01), "the command did not check the backup")
with open(f"{folder}/identity") as file:
    fcntl.fcntl(file, fcntl.F_SETLEASE, fcntl.F_WRLCK)
    frozen.send(signal.SIGCONT)
    need(wait_for(lambda: fcntl.fcntl(file, fcntl.F_GETLEASE) != fcntl.F_WRLCK, 10, 0.01), "the node did not open the backup")
    frozen.send(signal.SIGSTOP)
first.send_signal(signal.SIGSTOP)

cluster.must(*restore, *at(other))
cluster.must("instance", "drop", "old", "--yes", *at(other))
say("it is dropped")
if os.environ.get("CONTROL"):
    cluster.kill(frozen)
    frozen.start()
frozen.send(signal.SIGCONT)
time.sleep(8)
first.kill()
verdict([listed(cluster, "old") and f"the dropped instance is back, with {keys(store_at(other, OTHER_PORT))}"], "it stays dropped")
