#!/usr/bin/env -S python3 -B
"""A transaction's second part fills its table's quota of space. More follow, and the first is sent again.

A later one must be refused whole, whichever part is for the full table. The retry must get its first answer, and a
transaction that only deletes must get through. Each part counts as one call of its own table.
"""
import re

from lib import Cluster, need, verdict, wait_for

cluster = Cluster(nodes=3)
for table in ("free", "small"):
    cluster.ok("PUT", f"/v1/tables/{table}")
cluster.must("quota", "set", "table", "small", "--space", "100KiB")
session = cluster.ok("POST", "/v1/sessions")["session"]


def part(table, partition, **change):
    return {"table": table, "partition": partition, "mutations": [{"sort": "s", **change}]}


def transact(parts, request=None, node=None):
    query = f"?session={session}&request={request}" if request else ""
    answers = []
    wait_for(lambda: answers.append(cluster.http("POST", f"/v1/transactions{query}", parts, node=node, timeout=30)) or answers[-1][0] not in (0, 429, 503, 504), 60)
    return answers[-1]


def writes_counted(table):
    pages = "".join(cluster.ok("GET", "/metrics", node=node) for node in cluster.nodes)
    return sum(map(int, re.findall(rf'^stratum_call_seconds_count\{{database="table",table="{table}",kind="write"\}} (\d+)', pages, re.MULTILINE)))


def is_full():
    return all(cluster.http("PUT", "/v1/tables/small/rows/new/s?if_version=999999", {}, node=node)[0] == 403 for node in cluster.nodes)


filling = [part("free", "a", put={"v": 1}), part("small", "a", put={"v": "x" * 110_000})]
first = transact(filling, request=1)
need(first[0] == 200, f"an ordinary transaction got {first}")
need(wait_for(lambda: writes_counted("small") and writes_counted("free"), 30), "the transaction is not counted")
problems = [f"one part for {it} was counted as {count}" for it in ("free", "small") if (count := writes_counted(it)) != 1]
need(wait_for(is_full, 60), "the table is not full")

later = [part("free", "b", put={"v": 1}), part("small", "b", put={"v": 1})]
for parts, request in ((later, None), (later, 2), (later[::-1], 3)):
    if (answer := transact(parts, request))[0] != 403 or "quota of space" not in answer[1]["error"]:
        problems.append(f"a transaction with a part for the full table got {answer}")
problems += [f"a refused part reached {it}" for it in ("free", "small") if cluster.http("GET", f"/v1/tables/{it}/rows/b/s", timeout=30)[0] == 200]
problems += [f"through {node}, the retry got {answer}" for node in cluster.nodes if (answer := transact(filling, 1, node)) != first]
if (answer := transact([part("free", "a", delete=True), part("small", "a", delete=True)]))[0] != 200:
    problems.append(f"deletions got {answer}")
if not wait_for(lambda: transact(later, 2)[0] == 200, 60):
    problems.append("the emptied table takes no transaction")
verdict(problems, "transactions are counted by their parts, and limited whole")
