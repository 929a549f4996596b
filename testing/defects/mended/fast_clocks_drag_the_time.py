#!/usr/bin/env -S python3 -B
"""All five nodes are up. Both clocks of one run fast (RATE, by default 1.5 times), as with a bad oscillator or a virtual machine's wrong TSC rate.
Small writes go through that node. A row and a ZooKeeper node are given 30 s to live, through a right node.

docs/guarantees.md: a minority of wrong clocks ends no life early. But the fast node counts the log's time on by its own clocks from poll to
poll, though each poll is sure of the true time, and its lead adds up without bound. With CONTROL=1 only its wall clock runs fast.
With STEADY_ONLY=1 every wall clock is right and the writes have no pause, which fails too.
"""
import os
import time

from lib import need, say, verdict
from lib.false_clocks import ClockedCluster, Mortals
from lib.script import in_background

GAIN, TTL = float(os.environ.get("RATE", "1.5")) - 1, int(os.environ.get("TTL", "30"))

cluster = ClockedCluster(shards=1)
cluster.ok("PUT", "/v1/tables/t")
right, _, (wrong, *_) = cluster.roles()


def run_fast():
    began = time.monotonic()
    cluster.drift(wrong, 0 if os.environ.get("CONTROL") else GAIN)
    while not os.environ.get("STEADY_ONLY"):
        cluster.set_wall_clock(wrong, (time.monotonic() - began) * GAIN)
        time.sleep(0.001)


def keep_writing():
    while True:
        cluster.http("PUT", "/v1/tables/t/rows/plain/s", {}, node=wrong)
        time.sleep(0 if os.environ.get("STEADY_ONLY") else 0.05)


mortals = Mortals(cluster, right, "p", TTL)
need(len(mortals.sent) == 2, "a write was refused")
in_background(run_fast)
in_background(keep_writing)
problems = mortals.early_ends(right, slack=float(os.environ.get("SLACK", "1.5")))
say(cluster.findings())
verdict(problems, "they lasted")
