#!/usr/bin/env -S python3 -B
"""A kazoo client that logs in by password holds a lock, and knows all three servers. Its node is killed. The next server is full, and the third has room.

It must go on to the third, and keep its lock. With CONTROL=1 no server is full. It needs kazoo and pure-sasl.
"""
import time

from kazoo.client import KazooClient
from lib import Cluster, need, verdict
from lib.security_logins import CONTROL, PASSWORDS, Session, add_user

ROOM = 40

cluster = Cluster(nodes=3, tls=True, tune={**PASSWORDS, "zookeeper_connections_max": ROOM})
doomed, full, other = addresses = [cluster._address(node, "zookeeper") for node in cluster.nodes]
add_user(cluster, "app", "secret", {"right": "write", "on": "namespace"})
crowd = []
try:
    while len(crowd) <= ROOM and not CONTROL:
        crowd.append(Session(cluster, "root", full, seconds=40, timeout=2))
except OSError:
    pass
witness = Session(cluster, "root", other)
holder = KazooClient([f"{host}:{port}" for host, port in addresses], randomize_hosts=False, timeout=10, use_ssl=True,
                     ca=f"{cluster.dir}/certs/ca.pem", sasl_options={"mechanism": "DIGEST-MD5", "username": "app", "password": "secret"})
holder.start()
need(holder.create("/lock", ephemeral=True), "the lock was refused")
cluster.kill(cluster.nodes[0])
killed = time.monotonic()
while (is_held := witness.exists("/lock")) and time.monotonic() < killed + 25:
    time.sleep(0.5)
verdict([not is_held and f"a live client lost its lock after {time.monotonic() - killed:.1f} s, though a server had room",
         not holder.connected and f"kazoo is in the state {holder.client_state}"], "it moved, and kept its lock")
