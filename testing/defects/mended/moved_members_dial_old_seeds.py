#!/usr/bin/env -S python3 -B
"""Two of three members get a new `host`, one at a time, and the cluster is healthy. Then all stop, and those two start again.

They are a majority, and their logs have each other's new addresses. But each dials only the address in its `seeds`, since
`suggest_address` never replaces a known one. So they wait for ever. With CONTROL=1 the seeds are edited too.
"""
import re
import time
from pathlib import Path

from lib import Cluster, need, verdict, wait_for
from lib.log_faults import CONTROL
from lib.ops_cluster import DOORS, row, value

cluster = Cluster(nodes=3)
cluster.ok("PUT", "/v1/tables/t")
cluster.ok("PUT", row(0), {"v": "kept"})
moved = cluster.nodes[:2]
for number, node in enumerate(moved, 50):
    cluster.kill(node)
    old, config = node.entry["host"], Path(cluster.dir, f"{node}.toml")
    new = f"{old.rsplit('.', 1)[0]}.{number}"
    config.write_text(re.sub(r"(?m)^host = .*", f'host = "{new}"', config.read_text()))
    for config in Path(cluster.dir).glob("n?.toml") if CONTROL else []:
        config.write_text(config.read_text().replace(f'"{old}:', f'"{new}:'))
    node.entry.update({key: node.entry[key].replace(old, new) for key in ["host", *DOORS]})
    node.start()
    need(wait_for(lambda: not cluster.ailments(), 40), f"{node} did not return")
time.sleep(5)
cluster.kill(*cluster.nodes)
cluster.start(*moved)
serves = wait_for(lambda: value(cluster, row(0)) == "kept", 40)
verdict([not serves and f"two of three nodes run, and serve nothing: {cluster.findings(*moved)}"], "the majority serves")
