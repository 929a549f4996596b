#!/usr/bin/env -S python3 -B
"""A backup is restored twice: by release 19faeba8 (named by OLD), and after that cluster is lost too, by this build.

The backed-up cluster has had one `instance restore`, so it has a token floor. 19faeba8 goes 10^12 above that. This build takes only the
time, which is 11 days behind it. All clocks are right, and no `--floor` was ever given.

"After a restore no version, revision, zxid or token is given again": the last cluster's revisions must be the highest.
With CONTROL=1 this build does both restores.
"""
import os

import lib.cluster
from lib import STRATUM, Cluster, need, say, verdict, wire
from lib.instance_backups import OTHER_PORT, PORT, SMALL

OLD_RELEASE = "19faeba8"
EARLIER = STRATUM if os.environ.get("CONTROL") else os.path.abspath(need(os.environ.get("OLD"), "OLD names no program"))


def revision_of_a_put(cluster):
    answer = need(cluster.etcd().call(wire.PUT, wire.field(1, "lock")), "a put was refused")
    return wire.fields(wire.fields(answer)[1][0])[3][0]


lib.cluster.STRATUM = EARLIER
cluster = Cluster(nodes=1, tune=SMALL)
folder = f"{cluster.root}/backup"
cluster.must("instance", "create", "kv", "staging", "--port", PORT)
cluster.must("backup", "start", folder, "--ship-every", "1s")
cluster.must("instance", "restore", "staging", folder, "--at", cluster.must("backup", "wait"), "--to", "copy", "--port", OTHER_PORT)
moment = cluster.must("backup", "wait")
revisions = []
for lib.cluster.STRATUM in EARLIER, STRATUM:
    cluster.shut_down()
    cluster = Cluster(nodes=1, tune=SMALL, command=("restore", folder, "--at", moment))
    revisions.append(revision_of_a_put(cluster))
    say("a put got revision", revisions[-1])
verdict([revisions[1] <= revisions[0] and f"revisions fell by {revisions[0] - revisions[1]}, to {revisions[1]}"], "revisions rose")
