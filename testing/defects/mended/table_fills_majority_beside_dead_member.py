#!/usr/bin/env -S python3 -B
"""A table must not take the room of the MetaStore and the namespace while one of their five nodes is down (F10, F1).

Twenty nodes. The first five have the MetaStore and the namespace, and smaller disks than the rest. Drains give n1 and n2 a copy of one of a table's
shards each. n4 is killed, and the table is filled. The namespace must give locks for as long as the table takes writes.

CONTROL=1 kills no node.
"""
import itertools
import os
import re
import shutil
import time

from lib import STRATUM, Cluster, need, say, sh, verdict, wait_for, wire

numbers = itertools.count()
cluster = Cluster(nodes=20, shards=3, tune={"store_memory_mib": 64, "replace_after": "1h"}, disk=("tmpfs", 400))
small, door = cluster.nodes[:5], cluster.nodes[4]
for node in small:
    sh("mount", "-o", "remount,size=60m", node.data)
cluster.ok("PUT", "/v1/tables/t")
for shard in ("s2", "s3"):
    cluster.must("node", "drain", cluster.shard(shard)["log_servers"][0])
if not os.environ.get("CONTROL"):
    cluster.kill(cluster.nodes[3])
say({shard["id"]: shard["log_servers"] for shard in cluster.status()["shards"]})


def takes_lock():
    """Opens a session, makes an ephemeral node, and closes the session."""
    try:
        session = cluster.zookeeper(door, timeout=2)
        error = session.call(wire.CREATE, wire.create(f"/lock-{next(numbers)}", flags=1))[0]
        session.send(wire.CLOSE_SESSION)
        session.socket.close()
        return error == 0
    except OSError:
        return False


def takes_rows():
    return all(cluster.http("PUT", f"/v1/tables/t/rows/p{k}/s", {"v": 1}, node=cluster.nodes[-1], timeout=2)[0] == 200 for k in range(9))


need(wait_for(takes_lock, 20), "no lock is taken to begin with")
cluster.spawn(STRATUM, "bench", "--table", "t", "--keys", 10_000_000, "--zipf", 0, "--reads", 0, "--no-load",
              "--rate", 1000, "--value-bytes", 4000, "--seconds", 70, output="bench")
began = last = time.monotonic()
longest, findings = 0, set()
while time.monotonic() < began + 70:
    if takes_lock():
        last = time.monotonic()
    elif takes_rows():
        longest = max(longest, time.monotonic() - last)
    findings.update(it for it in cluster.findings(door) if re.match(r"s1 is down|The MetaStore has [012] of", it))
    time.sleep(0.3)
say(f"the small disks have {[shutil.disk_usage(node.data).free >> 20 for node in small]} MB free")
verdict([longest > 10 and f"the table went on taking writes while the namespace gave no lock for {longest:.0f} s",
         findings and f"a table's writes cost other groups their majority: status said {sorted(findings)}"],
        "locks were taken throughout")
