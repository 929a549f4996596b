#!/usr/bin/env -S python3 -B
"""A proxy in front of one node breaks the command's connection, and delivers its request late. The command goes on to the next node by
itself, and succeeds without a word of its first try. So it goes with `backup stop` and `access grant`. The operator then gives `backup start`
and `access revoke`, which succeed, with every node up. The first tries arrive: backups are off, and the right is back.

It is `late_retry_undoes_table_settings`, for the commands that administer. With CONTROL=1 the first tries are lost.
"""
import os
import re
import socket
from concurrent.futures import ThreadPoolExecutor

from lib import Cluster, in_background, need, verdict
from lib.backups import start_backup
from lib.cluster import BASE_PORT
from lib.instance_backups import SMALL
from lib.ops_cluster import at

cluster = Cluster(shards=1, tune=SMALL)
folder = start_backup(cluster, "--ship-every", "500ms")
proxy, held = socket.create_server(("127.0.0.1", BASE_PORT + 19)), []


def hold_changes():
    while True:
        with proxy.accept()[0] as caller, caller.makefile("rb") as stream:
            head = b"".join(iter(stream.readline, b"\r\n")) + b"\r\n"
            if not head.startswith(b"POST"):
                continue
            request = head + stream.read(int(re.search(rb"(?i)content-length: (\d+)", head)[1]))
            if b"ticket: %d" % (2**64 - 1) not in head:
                held.append(request)
                continue
            # This one only asks for a ticket.
            with socket.create_connection(cluster._address(None, "http"), 10) as node:
                node.sendall(request.replace(b"\r\n", b"\r\nconnection: close\r\n", 1))
                caller.sendall(node.makefile("rb").read())


in_background(hold_changes)
both = ("--node", f"127.0.0.1:{BASE_PORT + 19}", *at(cluster.nodes[1]))
right = ("app", "admin", "cluster")
cluster.must("backup", "stop", *both)
cluster.must("access", "grant", *right, *both)
cluster.must("backup", "start", folder, "--ship-every", "500ms")
cluster.must("access", "revoke", *right)
cluster.must("backup", "wait")
need(len(held) == 2, "the proxy did not get both tries")
for request in [] if os.environ.get("CONTROL") else held:
    with socket.create_connection(cluster._address(None, "http"), 10) as node:
        node.sendall(request)
        node.recv(1000)
with ThreadPoolExecutor(20) as pool:
    list(pool.map(lambda k: cluster.must("access", "grant", f"rival{k}", "read", "cluster"), range(20)))
verdict([cluster.must("access", "list").count("rival") != 20 and "commands that were given at once kept each other out",
         "are off" in cluster.must("backup", "status") and "backups are off, after an acknowledged `backup start`",
         "app" in cluster.must("access", "list") and "app administers the cluster, after a confirmed `access revoke`"], "both later commands hold")
