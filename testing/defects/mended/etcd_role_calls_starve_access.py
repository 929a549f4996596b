#!/usr/bin/env -S python3 -B
"""A program keeps an etcd role in place: about 15 times a second it adds it, and ignores "already exists". So it changes nothing.
Meanwhile an operator replaces a user's password with `stratum access password`. All nodes are healthy.

It must succeed. But every such etcd call, even a rejected one, voids its ticket. With CONTROL=1 the program only reads the role.
"""
import os
import subprocess
import threading

from lib import STRATUM, Cluster, in_background, verdict
from lib.json_gateway import Gateway
from lib.ops_cluster import at

cluster = Cluster(nodes=3, shards=1, env={"STRATUM_LOGIN": "root:for the test"})
etcd, over = Gateway(cluster._address(None, "etcd")), threading.Event()
root = {"authorization": etcd.enable_auth()}
etcd.must("auth/role/add", root, name="app")


def keep_role():
    while not over.wait(0.05):
        etcd.post("auth/role/get", root, role="app") if os.environ.get("CONTROL") else etcd.post("auth/role/add", root, name="app")


keeper = in_background(keep_role)
try:
    done = subprocess.run([STRATUM, "access", "password", "ada", *at(cluster.nodes[1])],
                          input="secret", text=True, capture_output=True, env=cluster.env, timeout=30)
    problem = done.returncode and done.stderr
except subprocess.TimeoutExpired:
    problem = "`access password` did not end in 30 s"
over.set()
keeper.join()
verdict([problem], "the password was set")
