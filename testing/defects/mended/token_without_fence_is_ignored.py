#!/usr/bin/env -S python3 -B
"""`table put --token 7` without `--fence` drops the token in silence, and overwrites the row of the holder of token 8. HTTP refuses a token with no lock.

With CONTROL=1 it names the lock too.
"""
from lib import Cluster, verdict
from lib.log_faults import CONTROL

cluster = Cluster(nodes=1, shards=1)
cluster.must("table", "create", "t")
cluster.must("table", "put", "t", "p", "s", "v=new", "--fence", "/l", "--token", 8)
code, _ = cluster.cli("table", "put", "t", "p", "s", "v=old", "--token", 7, *["--fence", "/l"] * CONTROL)
verdict([code == 0 and "a write with a lower token took effect, with no word"], "it was refused")
