#!/usr/bin/env -S python3 -B
"""After `etcdctl auth enable`, commands need STRATUM_LOGIN. Without it `backup status` says so at once, but `backup wait` prints nothing
and waits on. So a script that worked before the upgrade hangs. It must fail, and say why. With CONTROL=1 it has the login.
"""
from lib import Cluster, verdict
from lib.backups import start_backup
from lib.security_logins import CONTROL, enable_auth

cluster = Cluster(nodes=1)
start_backup(cluster)
enable_auth(cluster, "secret")
if CONTROL:
    cluster.env["STRATUM_LOGIN"] = "root:secret"
code, _ = cluster.cli("backup", "wait", timeout=40)
verdict([code is None and "`backup wait` with no login has not ended after 40 s"], "it ended")
