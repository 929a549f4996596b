#!/usr/bin/env -S python3 -B
"""T16: a write may have 10,000 mutations. On a table with indexes it is rejected as too much work, though its rows are tiny."""
from lib import Cluster, say, verdict

cluster, wrong = Cluster(nodes=1, shards=1), []
for indexes in (1, 2, 16):
    table = f"t{indexes}"
    cluster.ok("PUT", f"/v1/tables/{table}")
    for k in range(indexes):
        cluster.must("table", "index", table, f"c{k}")
    for value in (1, 2):
        rows = [{"sort": f"row-{n:05}", "put": {f"c{k}": value for k in range(min(indexes, 9))}} for n in range(10_000)]
        code, answer = cluster.http("POST", f"/v1/tables/{table}/rows/p", rows, timeout=60)
        say(f"{indexes} indexes, write {value}: {code} {answer}")
        wrong.append(code != 200 and f"write {value} with {indexes} indexes gets {code}")
verdict(wrong, "every write was taken")
