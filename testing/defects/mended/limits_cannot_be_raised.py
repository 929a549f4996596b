#!/usr/bin/env -S python3 -B
"""A site has raised ZooKeeper's `jute.maxbuffer` and `maxSessionTimeout`, and etcd's `--max-request-bytes` and `--max-txn-ops`.

Each has a setting here, which holds at a replica and at a node that has none. With CONTROL=1 the calls are within the defaults.
"""
import os

from lib import Cluster, need, verdict, wire
from lib.compat_clients import Etcd, Session, first
from lib.import_sources import attempt

MOST, GET_DATA = 4 << 20, 4
RAISED = {"zookeeper_request_bytes_max": MOST, "zookeeper_session_timeout_max": "2m", "kv_request_bytes_max": MOST, "kv_txn_ops_max": 2000}
length, seconds, steps, tune = (1000, 30, 100, {}) if os.environ.get("CONTROL") else (MOST - 100, 90, 2000, RAISED)
cluster, problems = Cluster(nodes=6, tune=tune), []


def check(node):
    session, etcd = Session(cluster._address(node, "zookeeper"), seconds=seconds), Etcd(cluster._address(node, "etcd"))
    need(session.make(f"/{node}") == 0, "an ordinary create is refused")
    yield session.granted_seconds != seconds and f"a session of {seconds} s gets {session.granted_seconds}"
    for letter in "ab":
        data = letter * length
        written = attempt(lambda data=data: session.call(wire.SET_DATA, wire.set_data(f"/{node}", data)))
        read = attempt(lambda: session.call(GET_DATA, wire.string(f"/{node}") + b"\0"))
        yield not (written and read and data.encode() in read[1]) and "a large node is not kept"
        pair = attempt(lambda data=data: etcd.put("large", data) and first(etcd.call(wire.RANGE, wire.field(1, "large")), 2))
        yield not (pair and first(pair, 5) == data.encode()) and "a large key is not kept"
    yield etcd.call(wire.TXN, wire.txn(wire.op_put(f"k{k}") for k in range(steps))) is None and f"a Txn of {steps} puts is refused"
    yield etcd.put("large", "c" * MOST) and "a key over the limit is taken"


for node in cluster.nodes[0], cluster.nodes[-1]:
    problems += [f"at {node} {problem}" for problem in check(node) if problem]
verdict(problems, "every limit was raised")
