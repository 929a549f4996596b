#!/usr/bin/env -S python3 -B
"""A transaction over two shards of a table is answered. Its coordinator is killed (not with CONTROL=1), and the table is dropped.
One shard drops its part, and takes no Finish. The other's drop waits for the record, which waits for that Finish.

docs/tables.md: "A change to a table that fails half way is finished by the cluster."
"""
import os

from lib import Cluster, fail, need, succeed, wait_for

cluster = Cluster(nodes=5, shards=2)
# A record lasts up to half a second, so one try may miss it.
for table in (f"/v1/tables/t{number}" for number in range(6)):
    cluster.ok("PUT", f"{table}?shards=2")
    leaders = {cluster.node(cluster.shard(it)["sequencer"]) for it in ("s1", "s2")}
    door = next(node for node in cluster.nodes if node not in leaders)
    parts = [{"table": table.split("/")[-1], "partition": f"p{it}", "mutations": [{"sort": "", "put": {}}]} for it in range(12)]
    cluster.ok("POST", "/v1/transactions", parts, node=door)
    cluster.ok("GET", f"{table}/rows", node=door)
    if not os.environ.get("CONTROL"):
        cluster.kill(*leaders)
        cluster.start(*leaders)
    cluster.http("DELETE", table, node=door)
    need(wait_for(lambda: not cluster.unhealthy(), 60), "health does not return")
    if not wait_for(lambda table=table, door=door: cluster.http("DELETE", table, node=door)[0] == 200, 30):
        fail(f"the drop of {table} has not ended in 30 s: {cluster.http('DELETE', table)}, and status says {cluster.findings()}")
succeed("every drop ended")
