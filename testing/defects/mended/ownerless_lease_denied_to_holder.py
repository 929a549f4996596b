#!/usr/bin/env -S python3 -B
"""A live client loses its lock, because another writer attaches a key to a lease that has no recorded owner.

`app` takes a lease and a/lock before `auth enable`. (Leases from before an upgrade, and imported ones, have no owner either.) It logs in
afterwards and goes on renewing. Then root puts z/note under the same lease. From then on app's renewals are denied, and its lock goes.

docs/security.md: a lease can be renewed "by the client that asked for it". The lock must stay. With CONTROL=1 root attaches no key.
"""
import time

from lib import Cluster, need, verdict
from lib.compat_clients import GRANT, KEEP_ALIVE, first, put_request
from lib.security_logins import CONTROL, Etcd, add_user, enable_auth
from lib.wire import PUT, RANGE, field, fields

TTL = 10

cluster = Cluster(nodes=3)
add_user(cluster, "app", "app's", {"right": "write", "on": "kv", "prefix": "a/"})
app, root = Etcd(cluster), Etcd(cluster)
lease = first(app.call(GRANT, field(1, TTL)), 2)
need(app.call(PUT, put_request("a/lock", lease=lease)) is not None, "the lock was refused")
enable_auth(cluster, "root's")
need(app.log_in("app", "app's") and root.log_in("root", "root's"), "a login was refused")
need(app.call(KEEP_ALIVE, field(1, lease)), "an ordinary renewal was refused")
need(root.call(PUT, put_request("z/note", lease=0 if CONTROL else lease)) is not None, "root's put was refused")
refused = 0
for _ in range(TTL + 5):
    refused += app.call(KEEP_ALIVE, field(1, lease)) is None
    time.sleep(1)
is_held = 2 in fields(root.call(RANGE, field(1, "a/lock")))
verdict([not is_held and f"a client that renewed its own lease each second was refused {refused} times, and lost its lock"],
        "the lock stayed")
