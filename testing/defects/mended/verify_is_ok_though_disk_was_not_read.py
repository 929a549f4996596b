#!/usr/bin/env -S python3 -B
"""A store's file is damaged behind the node's cache, and the node is short of open files while `/v1/verify` runs.

The answer must not be `ok`, since that replica has not read its files from the disk. CONTROL=1 leaves the limit as it is.
"""
import base64
import os
import resource
import time
from pathlib import Path

from lib import Cluster, need, verdict

cluster = Cluster(nodes=3, shards=1, tune={"store_memory_mib": 256, "flush_every": "1s"})
cluster.ok("PUT", "/v1/tables/t")
asked, _, (victim, *_) = cluster.roles()
cluster.ok("POST", "/v1/tables/t/rows/p", [{"sort": f"k{k}", "put": {"v": base64.b64encode(os.urandom(300)).decode()}} for k in range(1000)])
time.sleep(3)
need(cluster.ok("POST", "/v1/verify", timeout=30)["ok"], "the first comparison failed")

path = max(Path(victim.data).glob("stores/s1/generation-*/*.sst"), key=lambda it: it.stat().st_size)
with open(path, "r+b") as file:
    os.pwrite(file.fileno(), bytes(30), path.stat().st_size - 30)
    os.fsync(file.fileno())
if not os.environ.get("CONTROL"):
    used = set(map(int, os.listdir(f"/proc/{victim.pid}/fd")))
    resource.prlimit(victim.pid, resource.RLIMIT_NOFILE, (min(set(range(len(used) + 1)) - used), resource.prlimit(victim.pid, resource.RLIMIT_NOFILE)[1]))
answer = cluster.ok("POST", "/v1/verify", node=asked, timeout=30)
verdict([answer["ok"] and f"/v1/verify is ok, though {victim} did not read its damaged file: {answer['shards']}"], "the comparison is not ok")
