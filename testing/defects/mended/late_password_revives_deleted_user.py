#!/usr/bin/env -S python3 -B
"""`access password` gets no answer, since a proxy holds its request. The operator then deletes that user, as `etcdctl user delete` does, and that
succeeds. The request arrives: the user is back, and logs in. Likewise it undoes a later `etcdctl user passwd`.

docs/operations.md: "A later command on the same subject voids it", and one subject is access. docs/security.md gives both ways to delete a user.
But changes at etcd's port spend no ticket. With CONTROL=1 the later commands are `access remove` and `access password`.
"""
import os
import re
import socket
import subprocess

from lib import STRATUM, Cluster, in_background, need, verdict
from lib.cluster import BASE_PORT
from lib.json_gateway import Gateway
from lib.ops_cluster import at

cluster = Cluster(nodes=3, shards=1, env={"STRATUM_LOGIN": "root:for the test"})
etcd = Gateway(cluster._address(None, "etcd"))
root = {"authorization": etcd.enable_auth()}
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


def set_password(user, password, *where):
    return subprocess.run([STRATUM, "access", "password", user, *where], input=password, text=True, env=cluster.env, timeout=30).returncode == 0


def logs_in(user, password):
    return etcd.post("auth/authenticate", name=user, password=password)[0] == 200


for user in "leaver", "stayer":
    need(set_password(user, "first", *at(cluster.nodes[0])), "no password was set")
    set_password(user, "given up", "--node", f"127.0.0.1:{BASE_PORT + 19}")
    need(len(held) == 1, "the proxy did not get the request")
    if os.environ.get("CONTROL"):
        cluster.must("access", "remove", user) if user == "leaver" else set_password(user, "last", *at(cluster.nodes[0]))
    elif user == "leaver":
        etcd.must("auth/user/delete", root, name=user)
    else:
        etcd.must("auth/user/changepw", root, name=user, password="last")
    need(not logs_in(user, "given up"), "the password works to begin with")
    deliver(held.pop())
verdict([logs_in("leaver", "given up") and "the deleted user is back, and logs in",
         logs_in("stayer", "given up") and "the password that was given up on has replaced the later one"], "the later changes hold")
