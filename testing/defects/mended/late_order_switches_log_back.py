#!/usr/bin/env -S python3 -B
"""n2 is paused just as an operator switches a log to etcd. The order is given up there and carried out by another node.

Later the operator switches back to native, and waits until `log chain` no longer names the etcd, as the guide asks. Then n2 wakes,
finds the old order in its socket, and puts the log on etcd again, for good. Nothing says so. The etcd is retired, and the entries
that were acknowledged since are gone with it. With CONTROL=1 n2 is not paused.
"""
import signal
import time

from lib import Cluster, need, say, verdict, wait_for
from lib.log_faults import CONTROL, append, create_log, read_log
from lib.ops_cluster import Etcd, at

cluster = Cluster(nodes=6, shards=1, tune={"balance_after": "1h", "replace_after": "1h"})
sleeper, outsider = cluster.nodes[1], at(cluster.nodes[0])
etcd = Etcd(cluster)
shard = create_log(cluster, "journal")
cluster.must("shard", "move", shard, "n2,n3,n4,n5,n6")
etcd.take("journal")
cluster.must("log", "switch", shard, "native", *outsider)

if not CONTROL:
    sleeper.send(signal.SIGSTOP)
cluster.must("log", "switch", shard, f"etcd://{etcd.address}", *outsider)
cluster.must("log", "switch", shard, "native", *outsider)
need(wait_for(lambda: etcd.address not in cluster.must("log", "chain", shard, *outsider), 10), "the chain still names the etcd")
time.sleep(5)
sleeper.send(signal.SIGCONT)
need(wait_for(lambda: not cluster.unhealthy(), 20), "the cluster is not healthy")
time.sleep(2)
say(chain := cluster.must("log", "chain", shard, *outsider))

entries = [f"entry {k}" for k in range(20)]
append(cluster, "journal", entries)
etcd.stop()
cluster.kill(*cluster.nodes)
cluster.start(*cluster.nodes)
wait_for(lambda: not cluster.unhealthy(), 8)
lost = len(entries) - len(read_log(cluster, "journal", 5))
verdict([etcd.address in chain and "the log went back to etcd after the switch to native had succeeded",
         lost and f"{lost} of {len(entries)} acknowledged entries went with the retired etcd"], "the log stayed native")
