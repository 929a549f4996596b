#!/usr/bin/env -S python3 -B
"""`stratum status | head -3` panics with a backtrace, since its reader has gone. No command may.

With CONTROL=1 the reader stays.
"""
import os
import subprocess

from lib import STRATUM, Cluster, verdict

cluster = Cluster(nodes=1)
cluster.must("table", "create", "t")
reader, writer = os.pipe()
if not os.environ.get("CONTROL"):
    os.close(reader)
problems = []
for words in ["status", "instance list", "layer list", "table list"]:
    ended = subprocess.run([STRATUM, *words.split()], stdout=writer, stderr=subprocess.PIPE, text=True, timeout=60,
                           env={**os.environ, "STRATUM_CLUSTER": cluster.json})
    problems.append("panicked" in ended.stderr and f"`stratum {words}` panics")
verdict(problems, "no command panics")
