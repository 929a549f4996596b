#!/usr/bin/env -S python3 -B
"""Of five nodes, one has a wall clock that is two days ahead, and one a clock that is two days behind.

docs/kv.md: a token works at every node, and lasts a day. So it must, whichever node has issued it.
"""
import time

from lib import need, verdict, wait_for, wire
from lib.false_clocks import ClockedCluster
from lib.security_logins import Etcd, enable_auth

DAY = 86_400

cluster = ClockedCluster(shards=1, ahead={"n2": 2 * DAY, "n3": -2 * DAY})
enable_auth(cluster, "secret")


def problems():
    for issuer in cluster.nodes:
        token = need(Etcd(cluster, address=cluster._address(issuer, "etcd")).log_in("root", "secret"), "a login was refused")
        if abs(life := int(token.split(".")[1]) / 1000 - time.time()) > 1.1 * DAY:
            yield f"a token of {issuer} lasts {life / DAY:.0f} days"
        for node in cluster.nodes:
            etcd = Etcd(cluster, address=cluster._address(node, "etcd"))
            etcd.token = token
            if etcd.call(wire.RANGE, wire.field(1, "k")) is None:
                yield f"{node} refuses a new token of {issuer}"


wait_for(lambda: not any(problems()), 15)
verdict(problems(), "every token works at every node")
