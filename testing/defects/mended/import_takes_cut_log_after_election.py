#!/usr/bin/env -S python3 -B
"""A ZooKeeper ensemble's clients are stopped for a cut-over, and then a leader is elected anew, as when the old one is stopped first.
`srvr` now shows the new epoch's zxid, 0x200000000, which no transaction has. The copy of a follower's dataDir has its log cut short.

Given that true zxid as --last-zxid, the importer says "imported and verified, as of zxid 0x200000000", and most nodes are missing. It takes
the file currentEpoch for proof that the logs are whole, though it has seen that the log lacks its final zeros (it is cut at the end of a record).
A damaged source must be refused.

With CONTROL=1 there is no election.
"""
import os
import re
import socket

from lib import Cluster, need, say, succeed, verdict, wait_for
from lib.compat_clients import Session
from lib.import_sources import CONTROL
from lib.zookeeper_files import Ensemble, children, numbered, records

cluster, names = Cluster(nodes=1), [f"host-{k}" for k in range(300)]
ensemble = Ensemble(cluster)
ensemble.make(f"/{name}" for name in names)
if not CONTROL:
    ensemble.leader.stop()
    need(wait_for(lambda: {it.mode() for it in ensemble.followers} == {"leader", "follower"}, 40), "nobody is elected")
    *ensemble.followers, ensemble.leader = sorted(ensemble.followers, key=lambda it: it.mode())
with socket.create_connection(ensemble.leader.address, 5) as connection:
    connection.sendall(b"srvr")
    zxid = re.search("Zxid: (.*)", connection.makefile().read())[1]
ensemble.stop()

data = ensemble.followers[0].data
log = numbered(data, "log")[-1]
say(f"srvr showed {zxid}; the copy has {[path.name for path in log.parent.iterdir()]}")
os.truncate(log, records(log)[30][0])
knows_option = "--last-zxid" in cluster.must("import", "zookeeper", "--help")
code, text = cluster.cli("import", "zookeeper", "--snapshot", data, *["--last-zxid", zxid] * knows_option)
if code == 1 and "nothing was imported" in text:
    succeed(f"it is refused: {text[-150:]}")
need(code == 0, text)
missing = set(names) - set(children(Session(cluster._address(None, "zookeeper")), "/"))
verdict([missing and f'of a cut log it says "{text}", and {len(missing)} of {len(names)} nodes are missing'], "all is there")
