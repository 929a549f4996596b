#!/usr/bin/env -S python3 -B
"""A bare log is put on n3 alone, by `log switch l local --only-on n3`, and the other four free their copies. n1 later gets a new disk,
and is healthy. Then n3 is down, and n1 has a plain restart.

An untrimmed segment still names n1, and its new disk has no record that it handed that over. So at every start it owes that segment
anew, and fails `/healthz` for as long as n3 is down, though it serves all that it has. That stops a rolling restart, and takes it out
of a load balancer. A former server must not answer for a log that others serve. With CONTROL=1 n1 keeps its first disk.
"""
import time

from lib import Cluster, need, verdict, wait_for
from lib.log_faults import CONTROL, append, create_log

cluster = Cluster(shards=1)
former, holder = cluster.node("n1"), cluster.node("n3")
create_log(cluster, "l")
append(cluster, "l", ["a", "b", "c"])
cluster.must("log", "switch", "l", "local", "--only-on", holder)
time.sleep(3)

cluster.kill(former)
if not CONTROL:
    former.wipe()
former.start()
need(wait_for(lambda: not cluster.unhealthy(), 30), "the nodes are not healthy after the new disk")
time.sleep(3)

cluster.kill(holder, former)
former.start()
is_healthy = wait_for(lambda: not cluster.unhealthy(former), 30)
verdict([not is_healthy and f"30 s after a restart {former} says {cluster.http('GET', '/healthz', node=former)}"], f"{former} is healthy")
