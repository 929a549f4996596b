#!/usr/bin/env -S python3 -B
"""Release 0.7.0 (named by OLD) admits a second node to a cluster of one, but its data folder is unusable, so it first runs after the upgrade.

CHANGELOG.md: a cluster of one takes more nodes only after `stratum node allow-growth`. Its name on the map is no such leave.
"""
import os
import subprocess
from pathlib import Path

import lib.cluster
from lib import STRATUM, Cluster, need, verdict, wait_for

OLD_RELEASE = "97c10ed1"
OLD = lib.cluster.STRATUM = os.path.abspath(need(os.environ.get("OLD"), "OLD names no program"))
cluster = Cluster(nodes=1)
lib.cluster.STRATUM = STRATUM
first, data, config = cluster.nodes[0], Path(cluster.dir, "n2"), Path(cluster.dir, "n2.toml")
second = ["--host", f"{first.entry['host'].rsplit('.', 1)[0]}.2", "--port", first.entry["http"].rsplit(":", 1)[1]]
join = [OLD, "node", "join", first.entry["http"], *second, "--data", data, "--config", config]
data.touch()
failed = subprocess.run(join, capture_output=True, text=True, timeout=30, check=False)
data.unlink()
need(failed.returncode and config.exists(), f"the node was not admitted: {failed.stderr}")
cluster.kill(first)
first.entry["argv"][0] = STRATUM
first.start()
need(wait_for(lambda: not cluster.unhealthy(), 30), f"it did not start: {cluster.findings(first)}")
try:
    said = subprocess.run([STRATUM, "node", "--config", config], capture_output=True, text=True, timeout=30, check=False).stderr
except subprocess.TimeoutExpired:
    said = "nothing, and ran"
verdict(["allow-growth" not in said and f"the second node said {said}"], "it was refused")
