#!/usr/bin/env -S python3 -B
"""Other clients try to free a lock whose session was imported. That session's password follows from its ID, which `exists` shows.

An ACL lets nobody delete /locks/leader. A client that may only read computes the password, resumes the session, and closes it. Once the owner
is back, so do two that may write: one with a certificate, and one with a password. The import names those two as owners too.

docs/security.md: a client cannot "go beyond its grants", or use another's session. The lock must stay. It needs Debian's ZooKeeper.
"""
from lib import Cluster, compat_clients, need, verdict
from lib.import_sources import SourceZooKeeper, attempt, password_of
from lib.security_logins import PASSWORDS, Session, add_user
from lib.wire import CLOSE_SESSION, EPHEMERAL, acl

LOCK, READ_AND_CREATE, WRITE = "/locks/leader", 5, {"right": "write", "on": "namespace"}

cluster = Cluster(nodes=3, tls=True, tune=PASSWORDS)
cluster.add_client("writer", WRITE)
cluster.add_client("owner", WRITE)
cluster.add_client("reader", {"right": "read", "on": "namespace"})
add_user(cluster, "user", "secret", WRITE)
source = SourceZooKeeper(cluster)
old = compat_clients.Session(source.address)
need(old.make("/locks", rights=acl((READ_AND_CREATE, "world", "anyone"))) == old.make(LOCK, EPHEMERAL) == 0, "ZooKeeper refused a create")
source.stop()
cluster.must("import", "zookeeper", *source.files, *(f"--session-owner={name}" for name in ("owner", "writer", "user")))
witness, claim = Session(cluster, "root"), (old.id, password_of(old.id))
need(claim[1] == old.password, "the password is another")


def check_that_it_stays(who, when):
    def close():
        taken = Session(cluster, who, resume=claim)
        return (who or taken.log_in("user", "secret")) and taken.call(CLOSE_SESSION)
    attempt(close)
    if not witness.exists(LOCK):
        verdict([f"a {who or 'user'} closed another's session {when} its owner came back, and so freed its lock"], "")


check_that_it_stays("reader", "before")
for node, who in zip(cluster.nodes, ("reader", "writer", None)):
    owner = Session(cluster, "owner", cluster._address(node, "zookeeper"), resume=claim)
    check_that_it_stays(who, "after")
    need(not owner.is_expired and owner.exists(LOCK), "the owner lost its session")
need(owner.call(CLOSE_SESSION)[0] == 0, "the owner cannot close its session")
verdict([witness.exists(LOCK) and "the lock outlived its session"], "the lock stayed until its owner left")
