#!/usr/bin/env -S python3 -B
"""A cluster is off for two days. Three of five nodes come back, and the wall clock of one has stood still meanwhile. A client logs in at
a node whose clocks are right. Then the other two nodes come back.

docs/kv.md: a token lasts a day. docs/guarantees.md: a minority of wrong clocks ends no life early. So this one must
still work once the slow clock is outvoted. With CONTROL=1 no clock has stood still.
"""
import os
import time

from lib import need, verdict, wait_for, wire
from lib.false_clocks import ClockedCluster
from lib.security_logins import Etcd, enable_auth

DAY = 86_400

cluster = ClockedCluster(shards=1, ahead={f"n{i}": -2 * DAY for i in range(1, 6)})
enable_auth(cluster, "secret")
right, other, wrong, *late = cluster.nodes
cluster.kill(*cluster.nodes)
for node in cluster.nodes:
    if node is not wrong or os.environ.get("CONTROL"):
        cluster.set_wall_clock(node, 0)
cluster.start(right, other, wrong)
need(wait_for(lambda: not cluster.unhealthy(right, other, wrong), 40), "they are not healthy")
etcd = Etcd(cluster)
token = need(wait_for(lambda: etcd.log_in("root", "secret"), 15), "a login was refused")
issued, hours = time.monotonic(), (int(token.split(".")[1]) / 1000 - time.time()) / 3600


def is_refused():
    return etcd.call(wire.RANGE, wire.field(1, "k")) is None


need(wait_for(lambda: not is_refused(), 10), "the token never worked")
cluster.start(*late)
need(wait_for(lambda: not cluster.unhealthy(), 30), "health does not return")
wait_for(is_refused, 15)
lasted = time.monotonic() - issued
verdict([not wait_for(lambda: not is_refused(), 3) and f"a token of {right} lasted {lasted:.0f} s; it names a time {hours:+.0f} h from its login"],
        "the token lasts")
