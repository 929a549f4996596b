#!/usr/bin/env -S python3 -B
"""A gateway of this build calls replicas of the last release, and one of that release calls replicas of this build.

Each way, clients of both protocols write and read values that take several frames, watch them, and keep a session and a lease alive.
Meanwhile the replica that the gateway calls is stopped with SIGTERM, and then another is killed. Nobody may notice.
"""
import os
import signal
import time

from lib import STRATUM, Cluster, in_background, need, say, verdict, wait_for, wire
from lib import cluster as clusters
from lib.compat_clients import DATA_CHANGED, GET_DATA, KEEP_ALIVE, Etcd, Session, Watches, first
from lib.etcd_gateways import replicas_and_gateways
from lib.wire import field, framed
from lib.zk_gateway_loads import Holder, metric

OLD = clusters.STRATUM = os.path.abspath(need(os.environ.get("OLD"), "set OLD to the program of the last release"))
cluster, problems = Cluster(nodes=6, shards=1, tune={"store_memory_mib": 64}), []
clusters.STRATUM = STRATUM
replicas, (gateway,) = replicas_and_gateways(cluster)


def restart(node, how, program=None):
    node.stop(how)
    node.entry["argv"][0] = program or node.entry["argv"][0]
    node.start()
    need(wait_for(lambda: not cluster.unhealthy(), 60), "health does not return")


def keep_alive(etcd, lease, ends):
    stream = etcd.open(KEEP_ALIVE)
    try:
        while not ends:
            etcd.write(stream, framed(field(1, lease)))
            if first(etcd.read(stream) or b"", 3) == 0:
                ends.append("the lease or its stream ended")
            time.sleep(1)
    except OSError:
        ends.append("the lease's connection ended")


def check(name):
    zookeeper, etcd = cluster._address(gateway, "zookeeper"), cluster._address(gateway, "etcd")
    holder, session, store, ends = Holder(zookeeper, f"/{name}-lock", 10), Session(zookeeper), Etcd(etcd), []
    in_background(keep_alive, Etcd(etcd), need(store.grant(10), "no lease"), ends)
    watch, path = Watches(etcd, [field(1, name)]), f"/{name}"
    need(holder.has_node and session.make(path) == 0, "no nodes")
    need(session.call(wire.ADD_WATCH, wire.string(path) + wire.i32(0))[0] == 0, "no watch")
    for number, fault in enumerate([None, signal.SIGTERM, signal.SIGKILL], 1):
        if fault:
            called = wait_for(lambda: next((it for it in replicas if metric(cluster, it, "gateway_streams", "namespace")), None), 10)
            restart(need(called, "no replica has the stream"), fault)
            time.sleep(4)
        value = os.urandom(900_000)
        is_stored = session.call(wire.SET_DATA, wire.set_data(path, value))[0] == 0 and value in session.call(GET_DATA, wire.string(path) + b"\0")[1]
        problems.append(not (is_stored and session.events == [(DATA_CHANGED, path)] * number) and f"{name}, {fault}: the node or its event is wrong")
        revision = store.put(name, value)
        is_stored = value in (store.call(wire.RANGE, field(1, name)) or b"")
        problems.append(not (is_stored and (watch.next(20) or [])[-1:] == ([revision],)) and f"{name}, {fault}: the key or its event is wrong")
    problems.extend([*ends, (holder.disconnections or holder.is_expired) and f"{name}: the holder was disconnected"])
    ends.append("it is over")
    holder.is_expired = True
    say(name, "is done")


restart(gateway, signal.SIGTERM, STRATUM)
check("new-gateway")
restart(gateway, signal.SIGTERM, OLD)
for replica in replicas:
    restart(replica, signal.SIGTERM, STRATUM)
check("old-gateway")
verdict(problems, "each release's gateway works with the other's replicas")
