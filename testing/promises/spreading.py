#!/usr/bin/env -S python3 -B
"""F9: a table that begins on few shards of a large cluster spreads onto its idle nodes, by size and by load, and new tables begin apart.

A hundred nodes have 18 groups for tables. One table is filled, and must reach them all, but no dedicated node. In a second cluster it is only
read. In a third, 18 tables of two shards are made, and no shard may get more than three. The limits of a split are an eighth of the usual ones.
"""
import collections
import subprocess
from typing import Any

from common import SMALL, STRATUM, Cluster, need, say, shards_of, verdict, wait_for

NODES, GROUPS = 100, 18
TUNE = {**SMALL, "balance_after": "2s", "split_above_mib": 4096, "split_above_load": 25_000}
LOADS = {"size": ["--keys=300000", "--rate=100", "--reads=100"], "load": ["--keys=10000", "--rate=20000", "--reads=100", "--zipf=0"]}


def start(shards: int | None = None) -> Cluster:
    return Cluster(nodes=NODES, shards=shards, command=("up", "--zones", 3), tune=TUNE)


def table_shards(cluster: Cluster) -> list[dict[str, Any]]:
    return [it for it in shards_of(cluster) if it["tables"]]


def table_nodes(cluster: Cluster) -> set[str]:
    return {node for it in table_shards(cluster) for node in it["log_servers"]}


def check_spreading(cause: str) -> list[object]:
    cluster = start()
    bench: subprocess.Popen[bytes] = cluster.spawn(STRATUM, "bench", *LOADS[cause], "--seconds=90", output="bench")
    first = len(need(wait_for(lambda: table_shards(cluster), 30, pause=0.05), "no table was made"))
    code = bench.wait()
    shards, nodes, status = table_shards(cluster), table_nodes(cluster), cluster.status()
    dedicated = {*status["meta_store"]["members"], *status["shards"][0]["log_servers"]}
    say(f"by {cause}: from {first} shards to {len(shards)}, on {len(nodes)} nodes\n{cluster.output('bench', errors=False)}")
    problems = [
        first > 8 and f"the table began on {first} shards",
        len(nodes) < 0.9 * 5 * GROUPS and f"by {cause}, it reached only {len(nodes)} nodes",
        nodes & dedicated and f"it is on the dedicated nodes {nodes & dedicated}",
        code and f"the load failed: {cluster.output('bench')[-300:]}",
    ]
    cluster.shut_down()
    return list(problems)


def check_many_tables() -> list[object]:
    cluster = start(shards=2)
    for number in range(GROUPS):
        cluster.must("table", "create", f"t{number}")
    counts = collections.Counter(len(it["tables"]) for it in table_shards(cluster))
    say(f"shards by their number of tables: {dict(counts)}, on {len(table_nodes(cluster))} nodes")
    return [max(counts) > 3 and f"a shard has {max(counts)} tables"]


verdict([*check_spreading("size"), *check_spreading("load"), *check_many_tables()], "tables began on few shards, apart, and spread")
