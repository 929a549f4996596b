#!/usr/bin/env -S python3 -B
"""A client makes a node and deletes it, again and again, as a lock does. The namespace has a quota of space, and never holds more than that node.

The count must leave out the records that the namespace keeps of its deletions. Otherwise an empty namespace uses its quota up,
and every write is refused with nothing left to delete. docs/usage.md says that space is the bytes of the keys and values, and that
writes resume within about five seconds of a count. With CONTROL=1 the client sets one node's data as often, and deletes nothing.
"""
import os
import time

from lib import Cluster, need, say, verdict, wait_for
from lib.compat_clients import DELETE_NODE, Session
from lib.wire import GET_CHILDREN, SET_DATA, i32, set_data, string

cluster = Cluster(nodes=3, shards=1)
session = Session(cluster._address(None, "zookeeper"))
need(session.make("/locks") == 0, "an ordinary create is refused")
for k in range(12_000):
    path = f"/locks/_c_{os.urandom(18).hex()}-lock-{k:010}"
    if os.environ.get("CONTROL"):
        need(session.call(SET_DATA, set_data("/locks", path))[0] == 0, "an ordinary write is refused")
    else:
        need(session.make(path) == 0 == session.call(DELETE_NODE, string(path) + i32(-1))[0], "an ordinary write is refused")
need(session.call(GET_CHILDREN, string("/locks") + b"\0") == (0, i32(0)), "a node is left")
cluster.must("quota", "set", "namespace", "--space", "500KiB")
time.sleep(6)
has_room = wait_for(lambda: session.make("/locks/next") == 0, 60, pause=1)
say(cluster.must("quota", "list"))
verdict([not has_room and "a namespace with one empty node refused every create for a minute"], "the empty namespace takes writes")
