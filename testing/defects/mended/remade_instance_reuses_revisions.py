#!/usr/bin/env -S python3 -B
"""An instance is dropped, and another is made with its name, or only on its port, while a client still holds a revision from before.

docs/instances.md: the new one's revisions and zxids begin above the old one's. Otherwise a comparison with the stale revision holds,
and overwrites a value that its client has never read.
"""
from lib import Cluster, need, verdict, wire
from lib.cluster import BASE_PORT
from lib.compat_clients import Etcd, Session, first, put_request
from lib.wire import field

MOD_REVISION = 2

cluster, problems = Cluster(nodes=3), []
host = cluster.nodes[0].entry["host"]


def make(database, name, port):
    cluster.must("instance", "create", database, name, "--port", port)
    return host, port


stale = []
for name, port in [("red", BASE_PORT + 7), ("red", BASE_PORT + 8), ("blue", BASE_PORT + 8)]:
    etcd = Etcd(make("kv", name, port))
    revision = need(etcd.put("owner", name), "the put was refused")
    for old in stale:
        is_unchanged = field(1, field(2, MOD_REVISION) + field(3, "owner") + field(6, old))
        answer = need(etcd.call(wire.TXN, is_unchanged + field(2, field(2, put_request("owner", "stale", 0)))), "the Txn was refused")
        problems.append((first(answer, 2) or revision <= old) and f"revision {old} came again in {name}, which is at {revision}")
    stale.append(revision)
    cluster.must("instance", "drop", name, "--yes")

zxids = []
for _ in range(2):
    # A new session's ID is its zxid.
    zxids.append(Session(make("namespace", "green", BASE_PORT + 9)).id)
    cluster.must("instance", "drop", "green", "--yes")
verdict([*problems, zxids[1] <= zxids[0] and f"zxid {zxids[1]} followed {zxids[0]}"], "revisions and zxids only rose")
