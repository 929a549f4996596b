#!/usr/bin/env -S python3 -B
"""A restore is cut short. In the old cluster, which still runs, a user with the role root is removed, and `backup wait` succeeds.
The restore is then given again, and succeeds.

docs/backup.md: "Rights are the newest in the backup, so that none that was revoked comes back." Its grants are the newest, but its users,
passwords and roles are those of the first attempt. With CONTROL=1 the user is removed before that.
"""
import os
from pathlib import Path

from lib import STRATUM, Cluster, need, verdict, wait_for
from lib.backups import start_backup
from lib.instance_backups import SMALL
from lib.ops_cluster import at
from lib.security_logins import add_user, enable_auth, must_gateway

old, new = (Cluster(nodes=3, shards=1, tune=SMALL, second=second, env={"STRATUM_LOGIN": "root:pw"}) for second in (False, True))
add_user(old, "leaver", "pw2")
enable_auth(old, "pw")
token = must_gateway(old, "auth/authenticate", {"name": "root", "password": "pw"})["token"]
must_gateway(old, "auth/user/grant", {"user": "leaver", "role": "root"}, token=token)
folder = start_backup(old, "--ship-every", "300ms")


def remove():
    old.must("access", "remove", "leaver")
    old.must("backup", "wait")


restore = ("restore", folder, "--at", old.must("backup", "wait"), *at(new.nodes[0]), "--nodes", 3)
if os.environ.get("CONTROL"):
    remove()
new.kill(*new.nodes)
for node in new.nodes:
    node.wipe()
new.start(*new.nodes)
need(wait_for(lambda: all(new.http("GET", "/healthz", node=node)[0] for node in new.nodes), 30), "the nodes do not start")

# No store can be made while a file has its place. That stands for a restore that takes long.
obstacles = [Path(node.data, "stores", "s1") for node in new.nodes]
for obstacle in obstacles:
    obstacle.parent.mkdir(exist_ok=True)
    obstacle.touch()
first = new.spawn(STRATUM, *restore, output="restore.log")
need(wait_for(new.status, 30), "the restore did not begin")
new.kill(*new.nodes)
need(first.wait(30) != 0, "the restore was not cut short")
for obstacle in obstacles:
    obstacle.unlink()
new.start(*new.nodes)
remove()
need(wait_for(lambda: new.cli(*restore)[0] == 0, 30), "the restore does not end")
new.env["STRATUM_LOGIN"] = "leaver:pw2"
verdict([new.cli("access", "grant", "friend", "read", "table")[0] == 0 and "the removed user administers the restored cluster"], "the user stays removed")
