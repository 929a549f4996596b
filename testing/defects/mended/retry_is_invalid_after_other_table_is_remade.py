#!/usr/bin/env -S python3 -B
"""A transaction is sent again under its ID, after the table of a later part was dropped and made again.

It must get its first answer, or 410 `session_expired`. "Invalid" would say that it had changed nothing. CONTROL=1 drops nothing.
"""
import os

from lib import Cluster, need, verdict

cluster = Cluster(nodes=3, tune={"store_memory_mib": 32})
for table in "accounts", "journal":
    cluster.ok("PUT", f"/v1/tables/{table}")
session = cluster.ok("POST", "/v1/sessions")["session"]
path = f"/v1/transactions?session={session}&request=1"
parts = [{"table": "accounts", "partition": "ada", "mutations": [{"sort": "", "add": {"balance": -30}}]},
         {"table": "journal", "partition": "today", "mutations": [{"sort": "1", "put": {"debit": 30}}]}]
first = cluster.ok("POST", path, parts)
if not os.environ.get("CONTROL"):
    cluster.ok("DELETE", "/v1/tables/journal")
    cluster.ok("PUT", "/v1/tables/journal")
cluster.ok("GET", "/v1/tables/journal/rows")
code, again = cluster.http("POST", path, parts)
need(code not in (0, 429, 503, 504), f"the retry got no verdict: {again}")
balance = cluster.ok("GET", "/v1/tables/accounts/rows/ada/")["columns"]["balance"]
verdict([(code, again) != (200, first) and code != 410 and f"the retry of a transaction that took effect was told {code} {again}",
         balance != -30 and f"the balance is {balance}"], "the retry got its first answer, or was refused as expired")
