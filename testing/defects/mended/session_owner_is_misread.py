#!/usr/bin/env -S python3 -B
"""An import is given `--session-owner ID=owner` with the ID in decimal, as ZooKeeper's clients print it. It succeeds, and the owner loses its session.

Without `0x` the whole text is taken for one client's name, which then owns every session. An ID that no session has is passed over too,
which leaves the intended session to the other owners. docs/import.md: "the import is refused until you" say whose each session is.
Each must be refused, or work. With CONTROL=1 the IDs are right. It needs Debian's ZooKeeper.
"""
from lib import Cluster, compat_clients, need, say, verdict
from lib.import_sources import SourceZooKeeper
from lib.security_logins import CONTROL, Session
from lib.wire import EPHEMERAL

WRITE = {"right": "write", "on": "namespace"}

clusters = Cluster(nodes=1, tls=True), Cluster(nodes=1, tls=True, second=True)
source = SourceZooKeeper(clusters[0])
old = compat_clients.Session(source.address)
need(old.make("/lock", EPHEMERAL) == 0, "ZooKeeper refused a create")
source.stop()
right = f"{old.id:#x}=owner"
options = [right if CONTROL else f"{old.id}=owner"], [right if CONTROL else f"{old.id + 1:#x}=owner", "writer"]
problems = []
for cluster, owners in zip(clusters, options):
    cluster.add_client("owner", WRITE)
    code, said = cluster.cli("import", "zookeeper", *source.files, *(f"--session-owner={it}" for it in owners))
    say(said)
    if code:
        need(not CONTROL, said)
    elif Session(cluster, "owner", resume=(old.id, old.password)).is_expired:
        problems.append(f"the import took {owners}, and the owner was told that its session had expired")
verdict(problems, "no owner lost its session")
