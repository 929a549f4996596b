#!/usr/bin/env -S python3 -B
"""A client of 0.8.0 (the command that OLD names) is importing rows from a pipe. Its cluster goes out of its reach, and another is founded at its address.

No row may go to that one. The cause: such a client names no cluster, so its calls are those of a client that was meant for the new one.
With CONTROL=1 the client is of this release.
"""
import json
import os
import subprocess
import time

from lib import STRATUM, Cluster, need, verdict, wait_for
from lib.instance_backups import SMALL
from lib.ops_cluster import at

program = STRATUM if os.environ.get("CONTROL") else os.path.abspath(need(os.environ.get("OLD"), "OLD names no program"))
cluster = Cluster(nodes=1, shards=1, tune=SMALL)
cluster.ok("PUT", "/v1/tables/t")
command = [program, "table", "import", "t", "-", *at(cluster.nodes[0], "table")]
client = subprocess.Popen(command, stdin=subprocess.PIPE, text=True)
cluster.children.append(client)


def has_rows(it):
    return it.ok("GET", "/v1/tables/t/rows?limit=1")["rows"]


client.stdin.writelines(json.dumps({"partition": f"p{k}", "columns": {"v": "x" * 1000}}) + "\n" for k in range(10000))
client.stdin.flush()
need(wait_for(lambda: has_rows(cluster), 30), "no row came")
time.sleep(3)
cluster.kill(*cluster.nodes)
other = Cluster(nodes=1, shards=1, tune=SMALL)
other.ok("PUT", "/v1/tables/t")
client.stdin.close()
verdict([wait_for(lambda: has_rows(other), 20) and "another cluster has taken the client's rows"], "no row went to the other cluster")
