#!/usr/bin/env -S python3 -B
"""Runs the Rust client's example `look_ups` against five nodes with 16 shards, which it starts.

    global_indexes.py ROWS READS_A_SECOND WRITES_A_SECOND SECONDS
"""

import json
import subprocess
import sys
import tempfile
import time
from pathlib import Path

BUILT = Path("target/release")
SHARDS = "16"

with tempfile.TemporaryDirectory() as folder:
    file = Path(folder, "cluster.json")
    up = subprocess.Popen([BUILT / "stratum", "up", "--nodes", "5", "--shards", SHARDS, "--dir", folder], stdout=subprocess.DEVNULL)
    try:
        while not file.exists() and up.poll() is None:
            time.sleep(0.5)
        nodes = json.loads(file.read_text())["nodes"]
        addresses, pids = (",".join(str(node[key]) for node in nodes) for key in ("table", "pid"))
        subprocess.run([BUILT / "examples/look_ups", addresses, pids, SHARDS, *sys.argv[1:]], check=True)
    finally:
        up.terminate()
        up.wait()
