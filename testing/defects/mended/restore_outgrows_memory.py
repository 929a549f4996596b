#!/usr/bin/env -S python3 -B
"""A node stays within its allowance of memory, 720 MiB here, while it restores a backup of 1.4 GB in 16 shards.

With CONTROL=1 the same rows are in one shard.
"""
import os
import re
import shutil
from pathlib import Path

from lib import Cluster, Filler, need, verdict, wait_for
from lib.backups import start_backup

STORE_MIB, CLIENTS_MIB = 256, 64
cluster = Cluster(nodes=1, tune={"store_memory_mib": 512}, memory_gb=5)
cluster.must("table", "create", "t", "--shards", 1 if os.environ.get("CONTROL") else 16)
filler = Filler(cluster, "t", 1000)
need(wait_for(lambda: filler.megabytes() >= 1400, 150), "the rows were not written")
filler.stop()
folder = start_backup(cluster)
cluster.shut_down()
shutil.rmtree(cluster.dir)

copy = Cluster(nodes=1, second=True, command=("restore", folder), memory_gb=5,
               tune={"store_memory_mib": STORE_MIB, "clients_memory_mib": CLIENTS_MIB, "one_client_memory_mib": 32})
peak = int(re.search(r"VmHWM:\s*(\d+)", Path(f"/proc/{copy.nodes[0].pid}/status").read_text())[1]) >> 10
copy.ok("GET", filler.acknowledged[-1])
allowed = STORE_MIB + 400 + CLIENTS_MIB
said = f"the node took {peak} MiB, and is allowed {allowed}"
verdict([peak > allowed and said], said)
