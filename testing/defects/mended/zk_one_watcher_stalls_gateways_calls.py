#!/usr/bin/env -S python3 -B
"""One client's recursive watch, whose events outrun the link, must not stop other clients' calls or new sessions at its gateway.

A gateway has 16 Mbit/s to the replicas. One client watches /w there. A writer at another node sets a long path under /w 4,000 times a second for 8 s.
Another client of the gateway only asks whether / exists, and a third opens sessions. There is no fault.

CONTROL=1 leaves the watch out. RATE and CHANGES set the link and the changes a second.
"""
import contextlib
import os
import time

from lib import Cluster, in_background, need, say, verdict, wire
from lib.compat_clients import PING, Session
from lib.etcd_gateways import narrow_link, replicas_and_gateways
from lib.log_faults import CONTROL, private_network
from lib.zk_gateway_loads import session_from

PATH, CHANGES = "/w/" + "p" * 2000, int(os.environ.get("CHANGES", "4000"))
private_network()
cluster = Cluster(nodes=6, tune={"store_memory_mib": 64})
replicas, gateways = replicas_and_gateways(cluster)
gateway = need(gateways, "every node has a replica")[0]
address = cluster._address(gateway, "zookeeper")
writer, bystander, watcher = Session(cluster._address(replicas[0], "zookeeper")), Session(address, timeout=120), session_from("127.9.9.9", address)
need(writer.make("/w") == 0 and writer.make(PATH) == 0, "no nodes")
need(CONTROL or watcher.call(wire.ADD_WATCH, wire.string("/w") + wire.i32(1))[0] == 0, "no watch")
narrow_link(gateway, replicas, os.environ.get("RATE", "16mbit"))
began, failed_sessions = time.monotonic(), []


def keep_pinging(session):
    with contextlib.suppress(OSError):
        while True:
            session.send(PING)
            time.sleep(2)


def listen():
    with contextlib.suppress(OSError):
        while True:
            watcher.next()
            watcher.events.clear()
    say("the watcher is disconnected")


def write():
    for turn in range(8 * CHANGES // 100):
        time.sleep(max(0, began + turn * 100 / CHANGES - time.monotonic()))
        need(writer.call(wire.MULTI, wire.multi(wire.SET_DATA, [wire.set_data(PATH)] * 100))[0] == 0, "a multi is refused")
    say("the changes have ended")


def open_sessions():
    while True:
        try:
            Session(address, 10, timeout=5).hang_up()
        except OSError:
            failed_sessions.append(time.monotonic())
        time.sleep(0.5)


for session in (watcher, bystander):
    in_background(keep_pinging, session)
in_background(listen)
in_background(open_sessions)
writing, longest = in_background(write), 0
while writing.is_alive() or time.monotonic() < began + 15:
    asked = time.monotonic()
    need(bystander.exists("/"), "no root")
    longest = max(longest, time.monotonic() - asked)
    time.sleep(0.05)
verdict([longest > 5 and f"another client's `exists` waited {longest:.1f} s", failed_sessions and f"{len(failed_sessions)} new sessions got no answer"],
        f"another client waited {longest:.1f} s at most")
