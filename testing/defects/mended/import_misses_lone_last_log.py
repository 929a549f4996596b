#!/usr/bin/env -S python3 -B
"""A lone ZooKeeper takes a few writes now and then, and has rolled its log at a snapshot (snapCount is 100, to get there soon).
The copy of its dataDir lacks the newest log, the one that was open.

The importer means to notice that ("no log goes past the snapshot"). But ZooKeeper names a snapshot for the last transaction that it has
applied, and rolls the log after the last that it has logged, which is often a later one. The old log then goes past the snapshot, and the
importer says "imported and verified" without all later writes. The import must have every node, or be refused.

With CONTROL=1 no log is missing.
"""
import time

from lib import Cluster, need, say, succeed, verdict, wire
from lib.compat_clients import Session
from lib.import_sources import CONTROL, SourceZooKeeper
from lib.zookeeper_files import children, numbered

cluster = Cluster(nodes=1)
source = SourceZooKeeper(cluster, "-Dzookeeper.snapCount=100", "-Dzookeeper.preAllocSize=64")
writer, names = Session(source.address), []


def write():
    names.append(f"host-{len(names)}")
    need(writer.make(f"/{names[-1]}") == 0, "ZooKeeper refuses a create")
    time.sleep(0.02)


def newest(kind):
    return int(numbered(source.data, kind)[-1].suffix[1:], 16)


while newest("log") <= newest("snapshot") + 1:
    need(len(names) < 2000, "each log begins just after its snapshot")
    write()
for _ in range(40):
    write()
writer.call(wire.CLOSE_SESSION)
source.stop()

logs = numbered(source.data, "log")
say([path.name for path in logs + numbered(source.data, "snapshot")])
if not CONTROL:
    logs[-1].unlink()
code, text = cluster.cli("import", "zookeeper", "--snapshot", source.data, "--without-last-zxid")
if code == 1 and not CONTROL and "nothing was imported" in text:
    succeed(f"it is refused: {text}")
need(code == 0, text)
missing = set(names) - set(children(Session(cluster._address(None, "zookeeper")), "/"))
verdict([missing and f'without {logs[-1].name} it says "{text}", and {len(missing)} of {len(names)} nodes are missing'], "all is there")
