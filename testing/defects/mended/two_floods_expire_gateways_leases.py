#!/usr/bin/env -S python3 -B
"""On a narrow link, one client's large reads and writes through both ports of a gateway must cost no other client its lease or its connection.

A gateway has 8 Mbit/s to the replicas. One client reads and writes values of about 1 MB through its etcd and ZooKeeper ports. Others renew leases of 2 and 3 s at a third
of their TTL, and ping sessions of 4 and 6 s. There is no fault.

CONTROL=1 leaves the reads out. RATE sets the link, and CONGESTION the kernel's algorithm.
"""
import contextlib
import os
import re
import subprocess
import time

from lib import Cluster, in_background, need, say, verdict, wait_for, wire
from lib.compat_clients import GET_DATA, KEEP_ALIVE, Etcd, first, put_request
from lib.etcd_gateways import narrow_link, replicas_and_gateways
from lib.log_faults import CONTROL, host_of, private_network
from lib.zk_gateway_loads import Holder, session_from

private_network()
if control := os.environ.get("CONGESTION"):
    with open("/proc/sys/net/ipv4/tcp_congestion_control", "w") as setting:
        setting.write(control)
cluster = Cluster(nodes=6, tune={"store_memory_mib": 64})
replicas, gateways = replicas_and_gateways(cluster)
gateway = need(gateways, "every node has a replica")[0]
etcd, zookeeper = (cluster._address(gateway, door) for door in ("etcd", "zookeeper"))
narrow_link(gateway, replicas, os.environ.get("RATE", "8mbit"))
PUT, SET = put_request("large", b"v" * 1_000_000), wire.set_data("/large", b"v" * 900_000)
owner = session_from("127.9.9.9", zookeeper)
need(owner.make("/large") == 0 and owner.call(wire.SET_DATA, SET)[0] == 0 and wait_for(lambda: Etcd(etcd).call(wire.PUT, PUT), 10), "no large values")
holders, ended, waits, queued = [Holder(zookeeper, f"/h{seconds}", seconds) for seconds in (4, 6)], [], [0], 0


def renew(seconds):
    client = Etcd(etcd)
    lease = need(wait_for(lambda: client.grant(seconds), 10), "no lease")
    with contextlib.suppress(OSError):
        while True:
            stream, asked = client.open(KEEP_ALIVE), time.monotonic()
            client.write(stream, wire.framed(wire.field(1, lease)), end=True)
            answer = client.read(stream)
            waits.append(time.monotonic() - asked)
            if answer is not None and not first(answer, 3):
                return ended.append(f"a lease of {seconds} s ended, since its renewal took {waits[-1]:.1f} s")
            time.sleep(max(0, asked + seconds / 3 - time.monotonic()))


def flood_etcd(method, request):
    with contextlib.suppress(OSError):
        client = Etcd(etcd)
        while True:
            client.discard([client.send(method, request) for _ in range(3)])


def flood_zookeeper(operation, request):
    while True:
        with contextlib.suppress(OSError):
            session = session_from("127.9.9.9", zookeeper)
            while True:
                session.call(operation, request)
        time.sleep(0.2)


for seconds in (2, 3):
    in_background(renew, seconds)
time.sleep(2)
for _ in range(2):
    in_background(flood_etcd, wire.PUT, PUT)
    in_background(flood_zookeeper, wire.SET_DATA, SET)
    if not CONTROL:
        in_background(flood_etcd, wire.RANGE, wire.field(1, "large"))
        in_background(flood_zookeeper, GET_DATA, wire.string("/large") + b"\0")
for second in range(60):
    time.sleep(1)
    sockets = subprocess.run(["ss", "-Htn", "src", host_of(gateway), "not", "dst", "127.0.0.1", "not", "dst", "127.9.9.9"], check=False, capture_output=True, text=True).stdout
    now = sorted(map(int, re.findall(r"ESTAB\s+\d+\s+(\d+)", sockets)))[-2:]
    sockets = subprocess.run(["ss", "-Htn", "dst", host_of(gateway), "not", "src", "127.0.0.1", "not", "src", "127.9.9.9"], check=False, capture_output=True, text=True).stdout
    now += sorted(map(int, re.findall(r"ESTAB\s+\d+\s+(\d+)", sockets)))[-2:]
    queued = max(queued, *now)
    if second % 5 == 0:
        say(f"the streams' sockets hold {now} bytes, and the slowest renewal has taken {max(waits):.1f} s")
verdict([*ended, *(it.disconnections and f"a session of {it.seconds} s was disconnected {it.disconnections} times" for it in holders)],
        f"renewals took {max(waits):.1f} s at most, and a socket held {queued} bytes")
