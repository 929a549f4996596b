#!/usr/bin/env -S python3 -B
"""Three nodes are 0.8 s of round trip apart. All are up, all clocks are right, and a few clients write to the key-value store.

Writes go on, so logins must. But a login now needs a new poll of the clocks within 1 s, and first waits for the poll that is under way.
It is refused with "no leader". With CONTROL=1 the round trip is 0.2 s.
"""
import contextlib
import os
import random
import time

from lib import Cluster, in_background, need, verdict, wait_for, wire
from lib.log_faults import private_network
from lib.security_logins import Etcd, enable_auth
from lib.slow_links import slow_peer_port

private_network()
cluster, delay, puts = Cluster(nodes=3, shards=1), 0, []
enable_auth(cluster, "secret")
for node in cluster.nodes:
    slow_peer_port(node, lambda _: delay)
cluster.kill(*cluster.nodes)
cluster.start(*cluster.nodes)
need(wait_for(lambda: not cluster.unhealthy(), 30), "health does not return")
token = need(wait_for(lambda: Etcd(cluster).log_in("root", "secret"), 20), "the first login was refused")


def keep_writing():
    etcd = Etcd(cluster)
    etcd.token = token
    with contextlib.suppress(OSError):
        while True:
            puts.append(etcd.call(wire.PUT, wire.field(1, "k") + wire.field(2, "v")) is not None)
            time.sleep(random.random())


for _ in range(8):
    in_background(keep_writing)
delay = 0.1 if os.environ.get("CONTROL") else 0.4
time.sleep(8)
puts.clear()
refused = 0
for _ in range(16):
    time.sleep(random.random())
    refused += not Etcd(cluster).log_in("root", "secret")
need(any(puts), "no write went through")
verdict([refused and f"{refused} of 16 logins were refused, while {sum(puts)} of {len(puts)} writes were taken"], "every login works")
