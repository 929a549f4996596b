#!/usr/bin/env -S python3 -B
"""A new holder writes a partition with a shard-local token. The old holder then changes that partition as a transaction's
second part, with a first part on another shard.

docs/tables.md: with `is_shard_local` "the token is then sure to cover only that write's partition."
"""
from lib import Cluster, need, say, verdict
from lib.wire import field, fields

WRITE, TRANSACT = (f"/stratum.table.v1.TableStore/{call}" for call in ("Write", "Transact"))
cluster = Cluster(nodes=3, shards=2)
cluster.ok("PUT", "/v1/tables/t?shards=2")
tables = cluster.tables()


def put(partition, owner):
    return field(1, field(1, partition)) + field(3, field(1, field(1, "owner") + field(2, field(2, owner))))


def fence(token, is_shard_local):
    return field(15, field(1, "lock") + field(2, token) + field(3, int(is_shard_local)))


def write(partition, owner, *how):
    answer = tables.call(WRITE, field(1, "t") + field(3, put(partition, owner)) + fence(*how))
    return bool(answer and fields(answer).get(1))


def transact(partitions, *how):
    parts = b"".join(field(2, field(1, "t") + field(2, put(it, "old"))) for it in partitions)
    answer = tables.call(TRANSACT, parts + fence(*how))
    return bool(answer and fields(answer).get(1))


need(write("guarded", "old", 1, False), "the old holder cannot write")
need(write("guarded", "new", 2, True), "the new holder cannot write")
problems = []
for is_shard_local in False, True:
    need(not write("guarded", "old", 1, is_shard_local), "a plain write passes the fence")
    need(not transact(["guarded", "p0"], 1, is_shard_local), "a first part passes the fence")
    passed = [number for number in range(12) if transact([f"p{number}", "guarded"], 1, is_shard_local)]
    problems.append(passed and f"{len(passed)} of 12 transactions with token 1 (shard-local: {is_shard_local}) wrote a partition after token 2")
say(cluster.ok("GET", "/v1/tables/t/rows/guarded/"))
verdict(problems, "every transaction was refused")
