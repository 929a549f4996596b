#!/usr/bin/env -S python3 -B
"""A ZooKeeper with a raised `jute.maxbuffer` has a node of 2 MB, which no client could write again under the default limit.

The import must refuse it, and name the setting. With that raised it must take the node, and its owner can write it.
"""
from lib import Cluster, need, verdict, wire
from lib.compat_clients import Session
from lib.import_sources import SourceZooKeeper

SETTING, REWRITE = "zookeeper_request_bytes_max", wire.set_data("/cursor", "x" * 2_000_000)
cluster = Cluster(nodes=1)
source = SourceZooKeeper(cluster, "-Djute.maxbuffer=10485760")
owner = Session(source.address)
need(owner.make("/cursor") == 0 and owner.call(wire.SET_DATA, REWRITE)[0] == 0, "ZooKeeper takes no large node")
owner.call(wire.CLOSE_SESSION)
source.stop()

code, said = cluster.cli("import", "zookeeper", *source.files)
if code == 0 or SETTING not in said:
    verdict([f"under the default limit the import says {said!r}"], "")
node = cluster.nodes[0]
cluster.kill(node)
with open(node.entry["argv"][-1], "a") as config:
    config.write(f"{SETTING} = 3000000\n")
cluster.start(node)
cluster.ok("GET", "/healthz")
cluster.must("import", "zookeeper", *source.files)
code = Session(cluster._address(node, "zookeeper")).call(wire.SET_DATA, REWRITE)[0]
verdict([code and f"setData gets {code}"], "it was refused, and then imported and written")
