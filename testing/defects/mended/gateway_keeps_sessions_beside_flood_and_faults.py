#!/usr/bin/env -S python3 -B
"""One client floods a gateway's link with large reads and writes of both protocols. Meanwhile the replica that it calls is killed, stopped,
paused and cut off, in turn. No session or lease may end whose client keeps in touch.

RATE is the link's, ROUND_TRIP is that between any two nodes, and TIMEOUT that of the sessions and leases. docs/limits.md has what each
distance needs.
"""
import contextlib
import os
import signal
import socket
import time

from lib import Cluster, in_background, need, say, sh, verdict, wait_for, wire
from lib.compat_clients import GET_DATA, KEEP_ALIVE, Etcd, Session, first, put_request
from lib.etcd_gateways import Distance, narrow_link, replicas_and_gateways
from lib.log_faults import cut_off, private_network
from lib.wire import field, framed
from lib.zk_gateway_loads import Holder, metric, session_from

RATE, ROUND_TRIP, TIMEOUT = os.environ.get("RATE", "16mbit"), float(os.environ.get("ROUND_TRIP", "0")), int(os.environ.get("TIMEOUT", "10"))
HOLDERS, VALUE = 10, bytes(1_000_000)

private_network()
cluster = Cluster(nodes=6, shards=1, tune={"store_memory_mib": 128})
replicas, (gateway,) = replicas_and_gateways(cluster)
distance = ROUND_TRIP and Distance(cluster)
zookeeper, etcd = cluster._address(gateway, "zookeeper"), cluster._address(gateway, "etcd")
need(Session(zookeeper).make("/large") == 0 and Etcd(etcd).put("large", VALUE), "no value")
flooded, ended_leases = [], []


def keep_alive(lease):
    while lease not in ended_leases:
        with contextlib.suppress(OSError):
            client = Etcd(etcd, TIMEOUT)
            stream = client.open(KEEP_ALIVE)
            while True:
                client.write(stream, framed(field(1, lease)))
                if (answer := client.read(stream)) is None:
                    break
                ended_leases.extend([lease] * (first(answer, 3) == 0))
                time.sleep(TIMEOUT / 3)
        time.sleep(0.5)


def flood_namespace(operation, body):
    session = session_from("127.0.0.2", zookeeper)
    while True:
        flooded.append(session.call(operation, body)[0] == 0)


class Bound(wire.Connection):
    """Without TLS a client is an address."""

    def __init__(self, address, _tls, timeout):
        self.socket, self.received = socket.create_connection(address, timeout, ("127.0.0.2", 0)), bytearray()


class BoundEtcd(Etcd, Bound):
    pass


def flood_store(method, request):
    client = BoundEtcd(etcd)
    while True:
        flooded.append(client.call(method, request) is not None)


def keep(flood, *call):
    while True:
        with contextlib.suppress(OSError):
            flood(*call)
        time.sleep(0.5)


holders = [Holder(zookeeper, f"/lock{k}", TIMEOUT) for k in range(HOLDERS)]
leases = [need(Etcd(etcd).grant(TIMEOUT), "no lease") for _ in range(HOLDERS)]
for lease in leases:
    in_background(keep_alive, lease)
narrow_link(gateway, replicas, RATE)
if distance:
    distance.round_trip = ROUND_TRIP
    time.sleep(10)
for _ in range(4):
    in_background(keep, flood_namespace, wire.SET_DATA, wire.set_data("/large", VALUE))
    in_background(keep, flood_namespace, GET_DATA, wire.string("/large") + b"\0")
    in_background(keep, flood_store, wire.PUT, put_request("large", VALUE))
    in_background(keep, flood_store, wire.RANGE, field(1, "large"))

for fault in ["kill", "stop", "pause", "cut"]:
    time.sleep(3)
    victim = need(wait_for(lambda: next((it for it in replicas if metric(cluster, it, "gateway_streams", "namespace")), None), 30), "no stream")
    if fault == "cut":
        cut_off(victim, [it for it in replicas if it is not victim])
    else:
        victim.send({"kill": signal.SIGKILL, "stop": signal.SIGTERM, "pause": signal.SIGSTOP}[fault])
    time.sleep(TIMEOUT * 1.2 + 2)
    say(f"{fault} {victim}: {sum(it.disconnections for it in holders)} disconnections, and {sum(flooded)} MB of the flood so far")
    if fault in ("kill", "stop"):
        victim.stop()
        victim.start()
    victim.send(signal.SIGCONT)
    sh("nft", "flush chain ip faults input")
    need(wait_for(lambda: not cluster.unhealthy(), 60), "health does not return")
time.sleep(TIMEOUT / 2)
elsewhere = Session(cluster._address(replicas[0], "zookeeper"))
expired = sum(not elsewhere.exists(f"/lock{k}") for k in range(HOLDERS))
ended_leases += [it for it in leases if not Etcd(cluster._address(replicas[0], "etcd")).put("held", "", it)]
need(expired or ended_leases or sum(flooded) > 10, "there was no flood")
verdict([expired and f"{expired} of {HOLDERS} sessions expired", ended_leases and f"{len(set(ended_leases))} of {HOLDERS} leases ended"],
        "every session and lease lives")
