#!/usr/bin/env -S python3 -B
"""With the quota layer of docs/write-a-layer.md, a tenant sends one transaction whose parts each fit its quota, and together are over twice that.

It must be refused. The cause: a layer may refuse a part only at its trial, when it must not count it. CONTROL=1 puts all rows in one partition.
"""
from lib import Cluster, need, verdict, wait_for
from lib.log_faults import CONTROL
from lib.own_programs import use_program

QUOTA, ROW, ROWS = 100_000, {"v": "x" * 9000}, 25

use_program("outside-layers")
cluster = Cluster(nodes=1, shards=1, tls=True, tune={"store_memory_mib": 128}, env={"TENANT_QUOTAS": f"acme={QUOTA}"})
cluster.ok("PUT", "/v1/tables/t")
cluster.add_client("acme", {"right": "write", "on": "table"})
need(wait_for(lambda: cluster.http("GET", "/v1/tables/t/rows", who="acme")[0] == 200, 20), "the grant does not arrive")

puts = [{"sort": f"s{k}", "put": ROW} for k in range(ROWS)]
body = [{"table": "t", "partition": f"p{k}", "mutations": mutations} for k, mutations in enumerate([puts] if CONTROL else [[it] for it in puts])]
status, answer = cluster.http("POST", "/v1/transactions", body, who="acme")
need(status in (200, 403), answer)
verdict([status == 200 and f"{ROWS * 9} KB were written under a quota of {QUOTA // 1000}"], "the transaction is refused")
