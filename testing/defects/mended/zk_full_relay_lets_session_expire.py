#!/usr/bin/env -S python3 -B
"""A node that only relays is full of idle ZooKeeper clients, and short of files. A lock's holder has lost its connection, and keeps
trying that node.

"A server that is full renews the session of each client that it turns away", and a relayed client has every promise. The holder must
keep its lock while it tries, and lose it once it has stopped.
"""
import time

from lib import Cluster, need, verdict, wait_for
from lib.compat_clients import Session
from lib.wire import EPHEMERAL

FILES, SESSION_SECONDS = 800, 6

cluster = Cluster(nodes=6, shards=1)
cluster.must("shard", "move", "s1", "n1,n2,n3,n4,n5")
relay = cluster.node("n6")
relay.stop()
relay.entry["argv"] = ["prlimit", f"--nofile={FILES}:{FILES}", *relay.entry["argv"]]
relay.start()
need(wait_for(lambda: not cluster.unhealthy(), 30), f"{relay} did not start again")
full, other = (cluster._address(node, "zookeeper") for node in (relay, cluster.node("n1")))
crowd = []


def fill():
    try:
        while len(crowd) < FILES:
            crowd.append(Session(full, 40, timeout=2))
    except OSError:
        pass
    return len(crowd) > FILES / 4


need(wait_for(fill, 20), "the relay takes too few clients")
witness, holder = Session(other, 40), Session(other, SESSION_SECONDS)
need(holder.make("/lock", EPHEMERAL) == 0, "no lock")
holder.hang_up()
began, refusals = time.monotonic(), 0
while time.monotonic() < began + 2 * SESSION_SECONDS:
    fill()
    try:
        Session(full, SESSION_SECONDS, resume=holder, timeout=1).hang_up()
    except OSError:
        refusals += 1
    time.sleep(0.3)
need(refusals, "the relay is not full")
verdict([not witness.exists("/lock") and f"the holder lost its lock while the relay turned it away {refusals} times",
         not wait_for(lambda: not witness.exists("/lock"), 6 * SESSION_SECONDS) and "the lock outlived its holder"],
        f"the lock was kept through {refusals} refusals")
