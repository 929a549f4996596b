#!/usr/bin/env -S python3 -B
"""A client removes a persistent watch, and loses its connection before the answer, so it still has the watch. Its node is deleted, and
then more names than a server remembers. The client comes back with the watch.

docs/namespace.md: no change goes by in silence. It must be told of the deletion, or that its session has expired.
"""
from lib import Cluster, need, verdict, wire
from lib.compat_clients import DELETE_NODE, Session
from lib.wire import i32, i64, string

CREATE, REMOVE_WATCHES, SET_WATCHES_2, ADD_WATCH, ANY = 1, 18, 105, 106, 3

cluster = Cluster(nodes=1)
address = cluster._address(None, "zookeeper")
old, writer = Session(address), Session(address)


def must(session, operation, body):
    need(session.call(operation, body)[0] == 0, f"operation {operation} was refused")


def delete(path):
    must(writer, DELETE_NODE, string(path) + i32(-1))


for path in "/a", "/a/gone":
    must(writer, CREATE, wire.create(path))
must(old, ADD_WATCH, string("/a/gone") + i32(0))
last_seen = old.zxid
must(old, REMOVE_WATCHES, string("/a/gone") + i32(ANY))
delete("/a/gone")
for _ in range(320):
    must(writer, CREATE, wire.create("/a/" + "x" * 32_000))
    delete("/a/" + "x" * 32_000)
    old.send(11)  # A ping.

client = Session(address, resume=old)
need(not client.is_expired, "the session has timed out")
try:
    client.call(SET_WATCHES_2, i64(last_seen) + i32(0) * 3 + i32(1) + string("/a/gone") + i32(0))
    is_told = bool(client.events)
except OSError:
    is_told = Session(address, resume=old).is_expired
verdict([not is_told and "the deletion went by in silence"], "the client was told")
