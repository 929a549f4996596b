#!/usr/bin/env -S python3 -B
"""Of three nodes, one is down, and one restarts with its wall clock a year ahead. It is the only wrong clock.

docs/kv.md: a token works at every node, and lasts a day, by most of the nodes' wall clocks. In doubt a node gets no reading, so it goes by
its own: it refuses the other's new tokens, and its own last a year at every node. With CONTROL=1 no node is down.
"""
import os
import time

from lib import need, verdict, wait_for, wire
from lib.false_clocks import ClockedCluster
from lib.security_logins import Etcd, enable_auth

DAY = 86_400

cluster = ClockedCluster(nodes=3, shards=1)
enable_auth(cluster, "secret")
right = cluster.roles()[0]
wrong, dead = (node for node in cluster.nodes if node is not right)
cluster.kill(wrong, *[dead] * (not os.environ.get("CONTROL")))
cluster.set_wall_clock(wrong, 365 * DAY)
cluster.start(wrong)
need(wait_for(lambda: not cluster.unhealthy(right, wrong), 30), "they are not healthy")


def log_in(node):
    return need(wait_for(lambda: Etcd(cluster, address=cluster._address(node, "etcd")).log_in("root", "secret"), 15), "a login was refused")


def takes(node, token):
    etcd = Etcd(cluster, address=cluster._address(node, "etcd"))
    etcd.token = token
    return etcd.call(wire.RANGE, wire.field(1, "k")) is not None


good, long = log_in(right), log_in(wrong)
days = (int(long.split(".")[1]) / 1000 - time.time()) / DAY
verdict([not wait_for(lambda: takes(wrong, good), 12) and f"{wrong} refuses a new token of {right}",
         days > 1.1 and takes(right, long) and f"{right} takes a token of {wrong} that lasts {days:.0f} days"], "tokens work, and last a day")
