#!/usr/bin/env -S python3 -B
"""A node with 10 s to live is made through one replica, which is then frozen for 6 s with both of its clocks. As it wakes, the
node's data is set through it, which renews the node.

That replica's last poll of the time still seems fresh, and the command does not say that its node has a TTL. So the new life counts
from before the freeze, and ends after 4 s. It must last 10 s. With CONTROL=1 the clocks run on during the pause.
"""
import os
import time

from lib import need, verdict, wire
from lib.false_clocks import STEADY, WALL, ClockedCluster, Mortals

TTL, PAUSE = 10, 6

cluster = ClockedCluster(shards=1)
sequencer, _, (frozen, *_) = cluster.roles()
session = cluster.zookeeper(frozen, timeout=20)
mortals = Mortals(cluster, frozen, "p", TTL, kinds=["TTL node"], session=session)
need(mortals.sent, "an ordinary write was refused")
cluster.pause(frozen, PAUSE, with_clocks=not os.environ.get("CONTROL"), clocks=(STEADY, WALL))
mortals.sent["TTL node"] = time.monotonic()
need(session.call(wire.SET_DATA, wire.set_data("/p", "new"))[0] == 0, "the renewal was refused")
verdict(mortals.early_ends(sequencer, slack=0.5), "the node lasted")
