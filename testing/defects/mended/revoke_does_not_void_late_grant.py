#!/usr/bin/env -S python3 -B
"""`access grant` gets no answer, since a proxy holds its request. The operator gives the opposite, `access revoke`, and is told that the client
"was not given" that right. The request arrives, and the client administers the cluster.

docs/operations.md: "A later command on the same subject voids it, so repeat it or give its opposite." But `revoke` first lists the grants, and
sends nothing if the right is not there yet, which is just when there is something to void. With CONTROL=1 the operator gives `access remove`.
"""
import os
import re
import socket

from lib import Cluster, in_background, need, say, verdict
from lib.cluster import BASE_PORT

cluster = Cluster(nodes=3, shards=1)
proxy, held = socket.create_server(("127.0.0.1", BASE_PORT + 19)), []


def hold_changes():
    """Passes on what only reads, or asks for a ticket."""
    while True:
        with proxy.accept()[0] as caller, caller.makefile("rb") as stream:
            head = b"".join(iter(stream.readline, b"\r\n")) + b"\r\n"
            length = re.search(rb"(?i)content-length: (\d+)", head)
            request = head + stream.read(int(length[1]) if length else 0)
            if head.startswith(b"POST") and b"ticket: %d" % (2**64 - 1) not in head:
                held.append(request)
            else:
                caller.sendall(deliver(request))


def deliver(request):
    with socket.create_connection(cluster._address(None, "http"), 20) as node:
        node.sendall(request.replace(b"\r\n", b"\r\nconnection: close\r\n", 1))
        return node.makefile("rb").read()


in_background(hold_changes)
right = ("app", "admin", "cluster")
say(cluster.cli("access", "grant", *right, "--node", f"127.0.0.1:{BASE_PORT + 19}"))
need(len(held) == 1, "the proxy did not get the request")
say(cluster.cli("access", *(("remove", "app") if os.environ.get("CONTROL") else ("revoke", *right))))
need("app" not in cluster.must("access", "list"), "the right is there to begin with")
deliver(held[0])
verdict(["app" in cluster.must("access", "list") and "app administers the cluster, after the opposite command was given"], "the late grant is void")
