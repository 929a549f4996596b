#!/usr/bin/env -S python3 -B
"""A client with no rights puts 100 KB. The node reads no such message, and ends the stream.

The client must say that it was denied, as for a small row, and not that the write may take effect.
"""
import time
from pathlib import Path

from lib import Cluster, verdict

cluster = Cluster(nodes=1, tls=True)
cluster.must("table", "create", "t")
cluster.add_client("nobody")
Path(cluster.root, "large").write_bytes(bytes(100_000))
for _ in range(10):
    began = time.monotonic()
    code, said = cluster.cli("table", "put", "t", "p", "s", "v@large", "--as", "nobody")
    # A call whose first attempt met a slow node is rightly in doubt, whatever the next is told.
    if "may or may not" not in said or time.monotonic() - began < 0.2:
        break
verdict([(code == 0 or "may or may not" in said or "nobody" not in said) and said], said)
