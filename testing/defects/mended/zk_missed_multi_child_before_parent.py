#!/usr/bin/env -S python3 -B
"""A client has a persistent watch on /a, and a recursive one on /a/b. While it is disconnected, one multi makes /a and then /a/b.

namespace.md: events come "in the order of those changes", and "the order holds among the watches of one request".
With CONTROL=1 they are two creates.
"""
import os

from lib import Cluster, verdict, wire
from lib.compat_clients import CREATED, Session

cluster = Cluster(nodes=1, shards=1)
address = cluster._address(None, "zookeeper")
writer, old, paths = Session(address), Session(address), ["/a", "/a/b"]
for mode, path in enumerate(paths):
    old.call(wire.ADD_WATCH, wire.string(path) + wire.i32(mode))
old.exists("/")
old.hang_up()
if os.environ.get("CONTROL"):
    list(map(writer.make, paths))
else:
    writer.make_many(paths)
back = Session(address, resume=old)
back.call(wire.SET_WATCHES2, wire.set_watches2(old.zxid, paths[:1], paths[1:]))
told = [path for kind, path in back.events if kind == CREATED]
verdict([told != paths and f"it was told of the creates in the order {told}"], "the parent came first")
