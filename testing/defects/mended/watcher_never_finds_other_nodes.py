#!/usr/bin/env -S python3 -B
"""A service keeps a copy of its configuration by a watch, and does nothing else. It was given two of the five nodes, since a client
"finds the rest". Those two die. The other three serve, and take a write.

The watch never moves to them, and fails however often it is tried again: a client learns of other nodes only from routes, and only a get,
a scan of a partition or a write asks for those. So it is in Python, Rust and Go. The watch must go on at another node.

The clients here are the Python one (see lib/serving_clients.py), the Go one and `stratum table watch`. With CONTROL=1 two other nodes die, and this passes.
"""
import os
import time

from lib import STRATUM, Cluster, in_background, need, verdict, wait_for
from lib.serving_clients import GoClient, run_with_python_client

PATIENCE = 15
PROGRAM = """
import pathlib, sys
import stratum

try:
    for batch in stratum.Client(sys.argv[1], timeout=int(sys.argv[3])).table("t").watch("p", with_rows=True):
        pathlib.Path(sys.argv[2]).touch()
        if any(change.row.sort == b"after" for change in batch.changes):
            break
except stratum.Error as error:
    print(repr(error))
"""

cluster = Cluster(nodes=5, shards=1)
cluster.ok("PUT", "/v1/tables/t")
cluster.ok("PUT", "/v1/tables/t/feed?retention_ms=3600000")
cluster.ok("PUT", "/v1/tables/t/rows/p/before", {"v": 1})
given, begun = [node.entry["table"] for node in cluster.nodes[:2]], f"{cluster.root}/begun"
rust = cluster.spawn(STRATUM, "table", "watch", "t", "p", "--node", given[0], "--node", given[1], "--timeout", PATIENCE, output="watch")
go = GoClient(cluster, given)
need(go.order("watch all s 1000") == "ok", "Go's watch did not begin")


def kill_two_and_write():
    wait_for(lambda: os.path.exists(begun) and " before " in cluster.output("watch"), 300)
    time.sleep(5)
    cluster.kill(*(cluster.nodes[2:4] if "CONTROL" in os.environ else cluster.nodes[:2]))
    cluster.ok("PUT", "/v1/tables/t/rows/p/after", {"v": 1}, node=cluster.nodes[4])


in_background(kill_two_and_write)
failure = run_with_python_client(cluster, PROGRAM, ",".join(given), begun, str(PATIENCE)).strip()
need(cluster.http("GET", "/v1/tables/t/rows/p/after", node=cluster.nodes[4])[0] == 200, "the other three do not serve")
wait_for(lambda: " p after " in cluster.output("watch") or rust.poll() is not None, PATIENCE)
verdict([not wait_for(lambda: "p=" in go.answer(), PATIENCE) and "Go's watch did not go on",
         failure and f"Python's watch raised {failure[:160]}",
         " p after " not in cluster.output("watch") and f"Rust's ended with {cluster.output('watch').splitlines()[-1]}"],
        "both watches went on")
