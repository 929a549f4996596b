#!/usr/bin/env -S python3 -B
"""Under 0.7.0 (named by OLD), a `join` to a cluster of one fails, and leaves its name on the map. After the upgrade that cluster
grows without `allow-growth`, so nothing is noted. An image of its first node from after the upgrade then serves old rows, and loses writes.

CHANGELOG.md: a cluster of one takes more nodes only after `stratum node allow-growth`. `check_may_grow` lets any map with a second name pass.
With CONTROL=1 no join has failed.
"""
import os
import shutil
import subprocess
import time
from pathlib import Path

import lib.cluster
from lib import STRATUM, Cluster, need, verdict, wait_for
from lib.first_node import start_after_reboot
from lib.log_faults import CONTROL
from lib.ops_cluster import grow, row, value

OLD_RELEASE = "97c10ed1"
OLD = lib.cluster.STRATUM = os.path.abspath(need(os.environ.get("OLD"), "OLD names no program"))
cluster = Cluster(nodes=1)
lib.cluster.STRATUM = STRATUM
first, image, members = cluster.nodes[0], f"{cluster.root}/image", Path(cluster.dir, "n1.toml.members")
cluster.ok("PUT", "/v1/tables/t")
cluster.ok("PUT", row(0), {"v": "old"})
second = ["--host", f"{first.entry['host'].rsplit('.', 1)[0]}.2", "--port", first.entry["http"].rsplit(":", 1)[1]]
# It cannot be written, and `join` finds that out only after it has asked the cluster.
config = Path(cluster.root, "n2.toml")
config.symlink_to("missing/n2.toml")
join = ["node", "join", first.entry["http"], *second, "--data", f"{cluster.dir}/n2", "--config", str(config)]
if not CONTROL:
    need(subprocess.run([OLD, *join], capture_output=True, check=False).returncode, "the join did not fail")
cluster.kill(first)
first.entry["argv"][0] = STRATUM
first.start()
need(wait_for(lambda: not cluster.unhealthy(), 30), "it did not start")
if "allow-growth" in cluster.cli(*join)[1]:
    cluster.must("node", "allow-growth")

first.copy_data(image)
if had_members := members.exists():
    shutil.copy(members, f"{image}.members")
grow(cluster)
others = cluster.nodes[1:]
cluster.ok("PUT", row(0), {"v": "new"})
cluster.kill(*cluster.nodes)
first.replace_data(image)
members.unlink()
if had_members:
    shutil.copy(f"{image}.members", members)
start_after_reboot(first)
time.sleep(6)
seen, was_taken = value(cluster, row(0)), cluster.http("PUT", row(1), {"v": "taken"})[0] == 200
cluster.start(*others)
need(wait_for(lambda: value(cluster, row(0), others[0]) == "new", 40), "the other four do not serve the newest row")
verdict([seen == "old" and "the first node gave a row that had been overwritten",
         was_taken and value(cluster, row(1), others[0]) == "missing" and "a write that it acknowledged is gone"], "it waited")
