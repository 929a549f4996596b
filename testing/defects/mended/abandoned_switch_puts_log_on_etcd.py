#!/usr/bin/env -S python3 -B
"""A machine freezes while it carries out `log switch etcd://`. When it wakes it gives the order again, and undoes a later switch.

n1 takes the command, and waits for n2, which hangs for a moment. Then n1's machine freezes: the process stops, and its packets are lost.
The operator interrupts the command, repeats it at another node, later switches back to native, and waits until `log chain` no longer names the
etcd. n1 wakes. Its order was void, but it takes that for a lost race, and puts the log on etcd for good. Nothing says so. The etcd is
retired, and the entries that were acknowledged since are gone with it. With CONTROL=1 n1 does not freeze.
"""
import signal
import time

from lib import STRATUM, Cluster, need, say, sh, verdict, wait_for
from lib.log_faults import CONTROL, append, create_log, drop, host_of, private_network, read_log
from lib.ops_cluster import Etcd, at

private_network()
cluster = Cluster(nodes=6, shards=1, tune={"balance_after": "1h", "replace_after": "1h"})
asked, hung, other = cluster.nodes[0], cluster.nodes[1], at(cluster.nodes[2])
etcd = Etcd(cluster)
shard = create_log(cluster, "journal")
cluster.must("shard", "move", shard, "n2,n3,n4,n5,n6")
etcd.take("journal")
cluster.must("log", "switch", shard, "native", *other)

hung.send(signal.SIGSTOP)
command = cluster.spawn(STRATUM, "log", "switch", shard, f"etcd://{etcd.address}", *at(asked), output="switch.log")
time.sleep(0.2)
if not CONTROL:
    asked.send(signal.SIGSTOP)
    drop(f"ip daddr {host_of(asked)}")
time.sleep(2)
command.terminate()
cluster.must("log", "switch", shard, f"etcd://{etcd.address}", *other)
hung.send(signal.SIGCONT)
cluster.must("log", "switch", shard, "native", *other)
need(wait_for(lambda: etcd.address not in cluster.must("log", "chain", shard, *other), 10), "the chain still names the etcd")
time.sleep(14)
sh("nft", "flush chain ip faults input")
asked.send(signal.SIGCONT)
need(wait_for(lambda: not cluster.unhealthy(), 20), "the cluster is not healthy")
time.sleep(6)
say(chain := cluster.must("log", "chain", shard, *other))

entries = [f"entry {k}" for k in range(20)]
append(cluster, "journal", entries)
etcd.stop()
cluster.kill(*cluster.nodes)
cluster.start(*cluster.nodes)
wait_for(lambda: not cluster.unhealthy(), 8)
lost = len(entries) - len(read_log(cluster, "journal", 5))
verdict([etcd.address in chain and "the log went back to etcd after the switch to native had succeeded",
         lost and f"{lost} of {len(entries)} acknowledged entries went with the retired etcd"], "the log stayed native")
