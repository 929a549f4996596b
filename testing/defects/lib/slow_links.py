"""Delays what nodes send each other. It needs `private_network`."""
import contextlib
import queue
import socket
import time

from .log_faults import host_of
from .script import in_background, sh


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
