#!/usr/bin/env -S python3 -B
"""A put that sets both `ttl_ms` and `expires_at_ms` is sent during an upgrade
from format 6, whose program OLD names. The last node is upgraded. The very same bytes are then sent again, with the same session and ID.

docs/guarantees.md, 4: a retry gets the first answer, unless that was a refusal, which changes nothing.
With CONTROL=1 the put sets only `ttl_ms`.
"""
import os
import time

import lib.cluster
from lib import STRATUM, Cluster, need, verdict, wait_for, wire
from lib.compat_clients import first
from lib.wire import field

lib.cluster.STRATUM = need(os.environ.get("OLD"), "OLD must name an earlier release's program")
cluster = Cluster(nodes=3, shards=1)
cluster.ok("PUT", "/v1/tables/t")


def upgrade(node):
    cluster.kill(node)
    node.entry["argv"][0] = STRATUM
    cluster.start(node)
    need(wait_for(lambda: not cluster.unhealthy(), 30), f"{node} is not healthy")


def send(write):
    """The version, or else the failure."""
    stream = tables.open(wire.PIPELINE)
    tables.write(stream, wire.framed(field(1, field(1, 1) + field(4, write))), end=True)
    reply = first(tables.read(stream), 1)
    failure = first(reply, 5, None)
    return first(first(reply, 4), 2) if failure is None else f"code {first(failure, 1)}, {first(failure, 2).decode()}"


for node in cluster.nodes[:2]:
    upgrade(node)
tables, end = cluster.tables(), field(3, int(time.time() + 3600) * 1000)
session = first(tables.call(wire.OPEN_SESSION, b""), 1)
write = wire.write("t", [wire.ROW_P + field(3, field(2, 3_600_000) + end * (not os.environ.get("CONTROL")))], session)
answer = send(write)
took_effect = bool(cluster.must("table", "scan", "t", "--json").strip())
need(isinstance(answer, int) == took_effect and send(write) == answer, f"the put was answered: {answer}")
upgrade(cluster.nodes[2])
probe = wire.write("t", [field(1, field(1, "probe")) + field(3, end)])
need(wait_for(lambda: isinstance(send(probe), int), 30), "format 7 does not begin")
again = send(write)
verdict([(again != answer if took_effect else not isinstance(again, int)) and f"the put was answered {answer}, and its retry: {again}"],
        "the put took effect once, and its retry says so")
