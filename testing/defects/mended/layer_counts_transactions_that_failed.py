#!/usr/bin/env -S python3 -B
"""With the quota layer of docs/write-a-layer.md, a tenant sends transactions whose condition does not hold, and then some that commit.

The first kind must use none of its quota. Each part of the second kind must be counted, and only once.
CONTROL=1 puts the same condition and row in one partition.
"""
from lib import Cluster, fail, need, say, verdict, wait_for
from lib.log_faults import CONTROL
from lib.own_programs import use_program

QUOTA, ROW = 100_000, {"v": "x" * 9000}

use_program("outside-layers")
cluster = Cluster(shards=1, tls=True, tune={"store_memory_mib": 128}, env={"TENANT_QUOTAS": f"acme={QUOTA}"})
cluster.ok("PUT", "/v1/tables/t")
cluster.add_client("acme", {"right": "write", "on": "table"})
need(wait_for(lambda: cluster.http("GET", "/v1/tables/t/rows", who="acme")[0] == 200, 20), "the grant does not arrive")

check, put = {"sort": "absent", "if_version": 7}, {"sort": "s", "put": ROW}
parts = [("a", [check, put])] if CONTROL else [("a", [check]), ("b", [put])]
body = [{"table": "t", "partition": partition, "mutations": mutations} for partition, mutations in parts]
statuses = [cluster.http("POST", "/v1/transactions", body, who="acme")[0] for _ in range(15)]
say("the transactions got", statuses)
need(200 not in statuses and not cluster.ok("GET", "/v1/tables/t/rows")["rows"], "a transaction took effect")

status, answer = cluster.http("PUT", "/v1/tables/t/rows/b/s", ROW, who="acme")
if status != 200:
    fail(f"the tenant has written nothing, and its first row of 9 KB gets {status}: {answer}")

body = [{"table": "t", "partition": partition, "mutations": [put]} for partition in "ab"]
statuses = []
while statuses[-1:] != [403] and statuses.count(200) < 15:
    statuses.append(cluster.http("POST", "/v1/transactions", body, who="acme")[0])
need(set(statuses) <= {200, 403, 429, 503}, f"some outcomes are unknown: {statuses}")
verdict([statuses.count(200) != 5 and f"the quota has room for five transactions of two such rows, and they got {statuses}"],
        "only the parts that commit are counted")
