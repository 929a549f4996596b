#!/usr/bin/env -S python3 -B
"""The Go client must show the end of a row with the longest TTL as in the future.

With CONTROL=1 the TTL is a hundred years. It takes Go and the Python client: see lib/serving_clients.py.
"""
import os

from lib import Cluster, verdict
from lib.clients_java import printed_by
from lib.go_client_programs import build
from lib.serving_clients import run_with_python_client

PROGRAM = """
import sys, stratum
stratum.Client(sys.argv[1], timeout=30).create_table("t").put("p", "s", {"v": 1}, ttl=float(sys.argv[2]))
"""

cluster = Cluster(nodes=1, tune={"store_memory_mib": 64})
address = cluster.nodes[0].entry["table"]
run_with_python_client(cluster, PROGRAM, address, "3.2e9" if os.environ.get("CONTROL") else "inf")
is_past, year = printed_by(build("clients_expiry_go"), address).split()
verdict([is_past == "true" and f"Go says that the row expired in the year {year}"], f"Go says that the row expires in the year {year}")
