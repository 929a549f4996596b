#!/usr/bin/env -S python3 -B
"""One instance of a cluster with TLS is restored into a cluster that has none, where anybody may read it.

docs/backup.md: "The copy of a cluster with TLS needs TLS too, unless you give `--insecure`."
`stratum restore` checks that, and `stratum instance restore` does not. With CONTROL=1 the second cluster has TLS too.
"""
from lib import Cluster, say, verdict
from lib.backups import start_backup
from lib.cluster import BASE_PORT
from lib.security_logins import CONTROL, b64, gateway, must_gateway

cluster = Cluster(nodes=1, tls=True)
cluster.must("instance", "create", "kv", "vault", "--port", BASE_PORT + 7)
must_gateway(cluster, "kv/put", {"key": b64("k"), "value": b64("private")}, address=(cluster.nodes[0].entry["host"], BASE_PORT + 7))
folder = start_backup(cluster, "--ship-every", "300ms")
other = Cluster(nodes=1, second=True, tls=CONTROL)
say(other.cli("instance", "restore", "vault", folder, "--port", BASE_PORT + 17))
answer = gateway(other, "kv/range", {"key": b64("k")}, who=None, address=(other.nodes[0].entry["host"], BASE_PORT + 17))
verdict([b64("private") in str(answer) and "a caller with no certificate read the copy, though nobody gave --insecure"], "the copy is closed")
