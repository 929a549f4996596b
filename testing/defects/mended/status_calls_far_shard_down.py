#!/usr/bin/env -S python3 -B
"""One node is 200 ms of round trip from the five that hold the shard, as in another region. Nothing fails.

Every node passes /healthz, and reads and writes go through the far node. But its status gave each peer only 150 ms. So it said that
the shard was DOWN and that no other node answered, and pointed to `stratum recover`. The others said that the far node did not answer.
CONTROL=1 makes the round trip 40 ms.
"""
import contextlib
import queue
import socket
import time

from lib import Cluster, in_background, need, say, sh, verdict, wait_for
from lib.log_faults import CONTROL, host_of, private_network


def slow_peer_port(node, delay_from):
    """Peers reach the node through a proxy, which holds bytes back for delay_from(the peer's address) each way."""
    host, port = host_of(node), int(node.entry["http"].rsplit(":", 1)[1]) + 4
    listener = socket.create_server((host, port + 1000))

    def carry(source, sink, peer):
        held = queue.SimpleQueue()

        def deliver():
            with contextlib.suppress(OSError):
                for due, data in iter(held.get, None):
                    time.sleep(max(0, due - time.monotonic()))
                    sink.sendall(data)
                sink.shutdown(socket.SHUT_RDWR)
        in_background(deliver)
        with contextlib.suppress(OSError):
            sink.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
            while data := source.recv(1 << 16):
                held.put((time.monotonic() + delay_from(peer), data))
        held.put(None)

    def keep_accepting():
        while True:
            (near, (peer, _)), far = listener.accept(), socket.socket()
            far.setsockopt(socket.SOL_SOCKET, socket.SO_MARK, 1)
            far.bind((peer, 0))
            if far.connect_ex((host, port)):
                near.close()
            else:
                in_background(carry, near, far, peer)
                in_background(carry, far, near, peer)
    in_background(keep_accepting)
    sh("nft", "add chain ip faults detour { type nat hook output priority -100; }")
    sh("nft", f"add rule ip faults detour meta mark != 1 ip daddr {host} tcp dport {port} dnat to {host}:{port + 1000}")


private_network()
cluster, one_way = Cluster(nodes=6, shards=1), 0
far = cluster.node("n6")
cluster.must("shard", "move", "s1", "n1,n2,n3,n4,n5")
cluster.ok("PUT", "/v1/tables/t")
for node in cluster.nodes:
    slow_peer_port(node, lambda peer, node=node: one_way * (host_of(far) in (peer, host_of(node))))
cluster.kill(far)
cluster.start(far)
one_way = 0.02 if CONTROL else 0.1
need(wait_for(lambda: not cluster.unhealthy(), 30), "not every node is healthy")
wait_for(lambda: not cluster.findings(), 15)
findings = cluster.findings()
say(cluster.cli("status", "--node", far.entry["http"])[1].splitlines()[0])
need(cluster.http("PUT", "/v1/tables/t/rows/p/s", {"v": 1}, node=far)[0] == 200 and not cluster.unhealthy(), "the far node does not serve")
verdict([findings and f"all are healthy and serve, and status says {findings}"], "status finds nothing wrong")
