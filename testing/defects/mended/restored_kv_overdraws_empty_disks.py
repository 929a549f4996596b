#!/usr/bin/env -S python3 -B
"""A key-value instance with 25 MB of keys is restored twice under other names, on disks of 500 MB that stay mostly empty.

The room that is kept for deleting its keys arrives with each copy, and nothing has checked for it. It overdraws the whole reserve, so
another database's sessions are refused. With CONTROL=1 the keys are short, and the values have 1 KB.
"""
import os
import time

from lib import Cluster, need, say, verdict, wait_for, wire
from lib.backups import start_backup
from lib.compat_clients import Etcd, put_request
from lib.wire import field

cluster = Cluster(nodes=3, shards=1, disk=("tmpfs", 500))
host, port = cluster._address(None, "http")
cluster.ok("PUT", "/v1/tables/t")
cluster.must("instance", "create", "kv", "x", "--port", port + 11)
etcd = Etcd((host, port + 11), 30)
lease = etcd.grant(900)


def put(number):
    text = f"{number:01000}"
    return field(2, put_request(*((text[-16:], text) if os.environ.get("CONTROL") else (text, "")), lease))


def free_mb():
    return [it.f_bavail * it.f_bsize >> 20 for it in (os.statvfs(node.data) for node in cluster.nodes)]


def takes_a_lock():
    try:
        return cluster.zookeeper(timeout=3).call(wire.CREATE, wire.create("/lock-", flags=3))[0] == 0
    except OSError as error:
        return say(repr(error))


for first in range(0, 25_000, 125):
    request = wire.txn(map(put, range(first, first + 125)))
    need(wait_for(lambda it=request: etcd.call(wire.TXN, it), 10), "the keys are refused")
folder = start_backup(cluster)
need(wait_for(lambda: takes_a_lock() and not cluster.findings(), 20), f"the cluster is in trouble already: {cluster.findings()}, {free_mb()}")
for offset, name in (12, "y"), (13, "z"):
    say(cluster.cli("instance", "restore", "x", folder, "--to", name, "--port", port + offset, timeout=30))
time.sleep(3)
is_locked = wait_for(takes_a_lock, 10, pause=2)
say(cluster.http("PUT", "/v1/tables/t/rows/a/b", {"v": 1}), cluster.findings(), free_mb())
verdict([not is_locked and f"no ZooKeeper client can take a lock, while the disks have {free_mb()} of 500 MB free"], "locks are served")
