#!/usr/bin/env -S python3 -B
"""A client that may write frees another's lock, by resuming its imported session before the owner does. An ACL lets nobody delete that node.

The operator names owners only if the import asks for that. docs/security.md: a client cannot use another's session.
With CONTROL=1 it gives a wrong password. It needs Debian's ZooKeeper.
"""
from lib import Cluster, compat_clients, need, verdict
from lib.import_sources import SourceZooKeeper, attempt, password_of
from lib.security_logins import CONTROL, Session
from lib.wire import CLOSE_SESSION, EPHEMERAL, acl

LOCK, READ_AND_CREATE, WRITE = "/locks/leader", 5, {"right": "write", "on": "namespace"}

cluster = Cluster(nodes=3, tls=True)
cluster.add_client("writer", WRITE)
cluster.add_client("owner", WRITE)
source = SourceZooKeeper(cluster)
old = compat_clients.Session(source.address)
need(old.make("/locks", rights=acl((READ_AND_CREATE, "world", "anyone"))) == old.make(LOCK, EPHEMERAL) == 0, "ZooKeeper refused a create")
source.stop()
code, said = cluster.cli("import", "zookeeper", *source.files)
if code:
    need("--session-owner" in said, said)
    cluster.must("import", "zookeeper", *source.files, "--session-owner", "writer", "--session-owner", f"{old.id:#x}=owner")
attempt(lambda: Session(cluster, "writer", resume=(old.id, password_of(old.id + CONTROL))).call(CLOSE_SESSION))
verdict([not Session(cluster, "root").exists(LOCK) and "a writer came first, closed another's session, and so freed its lock",
         Session(cluster, "owner", resume=(old.id, old.password)).is_expired and "the owner lost its session"], "the lock stays")
