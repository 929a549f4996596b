#!/usr/bin/env -S python3 -B
"""As zk_lasting_watch_misled_after_restart, but someone also replaces an ACL of 30 users, on a node that nobody watches.

A row of over 1 KB makes a restarted server forget every deletion before it, anywhere in the tree. So a deletion goes by in silence, and a
watch is told of one that never was. With CONTROL=1 that ACL stays.
"""
import os
import signal
import time

from lib import Cluster, need, say, verdict, wait_for
from lib.compat_clients import CHILDREN_CHANGED, DELETE_NODE, DELETED, Session
from lib.wire import ADD_WATCH, ANYONE, OPEN_ACL, SET_WATCHES2, acl, i32, set_watches2, string

RECURSIVE, PARENT, GONE, NEVER = 1, "/services", "/services/a", "/services/never"

cluster = Cluster(shards=1)
server = cluster.nodes[-1]
address = cluster._address(server, "zookeeper")
writer = Session(cluster._address(None, "zookeeper"))
writer.make_many([PARENT, GONE])


def watch_and_leave(top):
    session = Session(address)
    need(session.call(ADD_WATCH, string(top) + i32(RECURSIVE))[0] == 0, "no watch")
    session.hang_up()
    return session


def events_on_return(away, top):
    """None if the session has expired."""
    back = Session(address, resume=away)
    if back.is_expired:
        return None
    need(back.call(SET_WATCHES2, set_watches2(away.zxid, recursive=[top]))[0] == 0, "no resumption")
    need(not back.exists(GONE), f"{GONE} is still there")
    say(f"the watch on {top} heard", back.events)
    return back.events


away = {top: watch_and_leave(top) for top in (PARENT, NEVER)}
need(writer.call(DELETE_NODE, string(GONE) + i32(-1))[0] == 0, "no deletion")
team = acl(ANYONE, *((1, "digest", f"user{k}:{'x' * 27}=") for k in range(30)))
need(writer.make("/elsewhere", rights=team) == 0, "no create")
if not os.environ.get("CONTROL"):
    need(writer.call(7, string("/elsewhere") + OPEN_ACL + i32(-1))[0] == 0, "no setACL")
time.sleep(12)  # The server flushes its store, and so does not play the deletion again.
server.stop(signal.SIGTERM)
server.start()
need(wait_for(lambda: not cluster.unhealthy(server), 20), f"{server} does not come back")
of_parent, of_never = (events_on_return(session, top) for top, session in away.items())
verdict([of_parent is not None and all(kind == CHILDREN_CHANGED for kind, _ in of_parent)
         and f"of the deletion of {GONE}, the watch on {PARENT} got no event that the 3.9 client shows",
         (DELETED, NEVER) in (of_never or []) and f"a watch was told that {NEVER} was deleted, which never existed"],
        "the deletion was told, and no other")
