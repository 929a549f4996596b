#!/usr/bin/env -S python3 -B
"""`instance restore` gets no answer, since a proxy holds its request. The operator repeats it, looks at the old data, and drops the instance.
Both succeed. The first request arrives: the instance is back, and serves its old data.

CHANGELOG.md: "A command that arrives late, or whose node froze, does not undo a later one." But `instance restore` and `instance create` take no
ticket. With CONTROL=1 the first request is lost.
"""
import os
import re
import socket
import time

from lib import Cluster, in_background, need, say, verdict
from lib.backups import start_backup
from lib.cluster import BASE_PORT
from lib.instance_backups import OTHER_PORT, PORT, keys, listed, put, store_at

cluster = Cluster(nodes=3, shards=1)
proxy, held = socket.create_server(("127.0.0.1", BASE_PORT + 19)), []


def hold_changes():
    """Passes on what only reads."""
    while True:
        with proxy.accept()[0] as caller, caller.makefile("rb") as stream:
            head = b"".join(iter(stream.readline, b"\r\n")) + b"\r\n"
            length = re.search(rb"(?i)content-length: (\d+)", head)
            request = head + stream.read(int(length[1]) if length else 0)
            if head.startswith(b"POST"):
                held.append(request)
            else:
                caller.sendall(deliver(request))


def deliver(request):
    with socket.create_connection(cluster._address(None, "http"), 20) as node:
        node.sendall(request.replace(b"\r\n", b"\r\nconnection: close\r\n", 1))
        return node.makefile("rb").read()


in_background(hold_changes)
cluster.must("instance", "create", "kv", "staging", "--port", PORT)
need(put(store_at(cluster.nodes[0]), "key"), "the instance takes no write")
folder = start_backup(cluster, "--ship-every", "300ms")
restore = ("instance", "restore", "staging", folder, "--at", cluster.must("backup", "wait"), "--to", "old", "--port", OTHER_PORT)
cluster.cli(*restore, "--node", f"127.0.0.1:{BASE_PORT + 19}")
need(len(held) == 1, "the proxy did not get the request")
cluster.must(*restore)
cluster.must("instance", "drop", "old", "--yes")
if not os.environ.get("CONTROL"):
    time.sleep(2)
    say(deliver(held[0])[-150:])
verdict([listed(cluster, "old") and f"the dropped instance is back, with {keys(store_at(cluster.nodes[0], OTHER_PORT))}"], "it stays dropped")
