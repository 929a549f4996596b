#!/usr/bin/env -S python3 -B
"""The sequencer is paused for 10 s, and its machine's clocks stand still meanwhile, as when a virtual machine is frozen.

The others go on, acknowledge a new value, and let an etcd lease expire. A frozen machine takes no packets, so their news comes only
as TCP sends it again, here a second after it wakes. Until then it may answer rightly or refuse, in all three databases. It may not
give the old value, or confirm a renewal of the etcd lease that has ended.

Under the default settings that must hold even if every clock stops. Leases are then switched on, and it must hold for as long as
one clock runs on: all do, or only CLOCK_MONOTONIC stops, as when Linux suspends, or only the wall clock shows the pause.
FREEZE_LEASEHOLDER=1 stops all clocks with leases on, which is a known issue.
"""
import os
import signal
import socket
import struct
import time
from pathlib import Path

from common import Cluster, in_background, need, say, sh, verdict, wait_for, wire
from lib.load_offer import drop_packets, isolate

PAUSE, ROW, GET_DATA, LEASE = 10, "/v1/tables/t/rows/p/s", 4, "/etcdserverpb.Lease/Lease"
isolate(memory_gb=2)
cluster = Cluster(shards=1)
shim = f"{cluster.root}/clock.so"
sh("cc", "-O2", "-shared", "-fPIC", "-o", shim, f"{os.path.dirname(os.path.abspath(__file__))}/frozen_clock.c", "-ldl")
missed = {}  # by node: the nanoseconds that its CLOCK_MONOTONIC, its CLOCK_BOOTTIME and its calendar have missed


def miss(node, lost):
    missed[node] = [sum(pair) for pair in zip(missed.get(node, (0, 0, 0)), lost)]
    file = os.open(f"{cluster.root}/{node}.clock", os.O_WRONLY | os.O_CREAT)
    os.write(file, struct.pack("qqq", *missed[node]))
    os.close(file)


def is_stopped(node):
    return all(") T " in path.read_text() for path in Path(f"/proc/{node.pid}/task").glob("*/stat"))


def write(value, node):
    try:
        return (cluster.http("PUT", ROW, {"v": value}, node=node)[0] == 200
                and cluster.zookeeper(node, timeout=3).call(wire.SET_DATA, wire.set_data("/", value))[0] == 0
                and cluster.etcd(node, timeout=3).call(wire.PUT, wire.field(1, "k") + wire.field(2, value)) is not None)
    except OSError:
        return False


def stale_reads(name, *stops, has_leases=True):
    old, new, is_reading = f"<before {name}>", f"<after {name}>", True
    holder, _, others = cluster.roles()
    need(wait_for(lambda: write(old, holder), 20), "the first value is not taken")

    def keep_reading():
        while is_reading:
            cluster.http("GET", ROW, node=holder, timeout=1)
    in_background(keep_reading)
    is_held = wait_for(lambda: holder.id in cluster.shard()["leaseholders"], 30 if has_leases else 2)
    need(is_held or not has_leases, "no lease is taken")
    zookeeper, etcd = cluster.zookeeper(holder, timeout=5), cluster.etcd(holder, timeout=5)
    tables = socket.create_connection(cluster._address(holder, "http"), 5)
    lease = wire.field(1, wire.fields(need(etcd.call(LEASE + "Grant", wire.field(1, 3)), "no etcd lease"))[2][0])
    time.sleep(0.5)
    holder.send(signal.SIGSTOP)
    need(wait_for(lambda: is_stopped(holder), 5, pause=0.001), "the holder does not stop")
    stopped, is_reading = time.monotonic_ns(), False
    one, rest = holder.entry["host"], ", ".join(node.entry["host"] for node in cluster.nodes if node is not holder)
    drop_packets(f"ip saddr {one} ip daddr {{ {rest} }}", f"ip saddr {{ {rest} }} ip daddr {one}")
    need(wait_for(lambda: write(new, others[0]), PAUSE), "the others do not go on")
    time.sleep(max(0, PAUSE - (time.monotonic_ns() - stopped) / 1e9))
    left = wire.fields(cluster.etcd(others[0], timeout=5).call(LEASE + "TimeToLive", lease) or b"")
    has_expired = left.get(3) == [2**64 - 1]

    tables.sendall(f"GET {ROW} HTTP/1.1\r\nhost: localhost\r\n\r\n".encode())
    zookeeper.send(GET_DATA, wire.string("/") + b"\0")
    stream = etcd.send(wire.RANGE, wire.field(1, "k"))
    renewal = etcd.send(LEASE + "KeepAlive", lease)
    etcd.flush()
    lost = time.monotonic_ns() - stopped
    miss(holder, [lost * it for it in stops])
    holder.send(signal.SIGCONT)
    time.sleep(1)
    drop_packets()

    wrong = []
    for what, answer, is_wrong in [
            ("an old row", lambda: tables.recv(9999), lambda it: old.encode() in it),
            ("an old ZooKeeper node", lambda: zookeeper.reply()[1], lambda it: old.encode() in it),
            ("an old etcd key", lambda: etcd.read(stream), lambda it: old.encode() in it),
            ("a renewal of an etcd lease that had ended", lambda: etcd.read(renewal), lambda it: has_expired and 3 in wire.fields(it))]:
        try:
            wrong += [what] * bool(is_wrong(answer() or b""))
        except OSError:
            pass
    say(f"{name}, {holder} gave", wrong or "no wrong answer")
    need(wait_for(lambda: not cluster.unhealthy(), 30), "health does not return")
    return wrong and f"{name}, {holder} gave {', '.join(wrong)}"


cluster.ok("PUT", "/v1/tables/t")
cluster.kill(*cluster.nodes)
for node in cluster.nodes:
    miss(node, (0, 0, 0))
    node.env = {**node.env, "LD_PRELOAD": shim, "CLOCK_FILE": f"{cluster.root}/{node}.clock"}
    node.start()
need(wait_for(lambda: not cluster.unhealthy(), 30), f"the nodes do not start: {cluster.nodes[0].last_words()}")
by_default = stale_reads("with all clocks stopped", True, True, True, has_leases=False)
cluster.must("layer", "enable", "lease")
if os.environ.get("FREEZE_LEASEHOLDER"):
    verdict([stale_reads("with a lease and all clocks stopped", True, True, True)], "no read was stale")
verdict([by_default,
         stale_reads("with a lease and running clocks", False, False, False),
         stale_reads("with a lease, as a suspended machine", True, False, False),
         stale_reads("with a lease and only a wall clock", True, True, False)],
        "no read was stale")
