#!/usr/bin/env -S python3 -B
"""ZooKeeper and etcd clients call a node that has no replica. Each call must be counted once, and held to the quotas.

A full namespace must stay full when the gateway restarts, and when every node does. Its refusals cost no session, and a delete gets through.
"""
import re
from http.client import HTTPConnection

from lib import Cluster, need, verdict, wait_for
from lib.compat_clients import DELETE_NODE, Etcd, Session
from lib.wire import SET_DATA, i32, set_data, string

QUOTA_EXCEEDED, WRITES = -125, 40
cluster = Cluster(nodes=6, shards=1, tune={"store_memory_mib": 64})
replicas = {it["node"] for it in cluster.ok("GET", "/v1/status")["shards"][0]["replicas"]}
gateway = next(node for node in cluster.nodes if node.id not in replicas)
problems = []


def connect():
    def attempt():
        try:
            return Session(cluster._address(gateway, "zookeeper"))
        except OSError:
            return None

    session = wait_for(attempt, 120, pause=0.01)
    need(session, "the gateway takes no session")
    return session


def writes_counted(database):
    pages = "".join(cluster.ok("GET", "/metrics", node=node) for node in cluster.nodes)
    return sum(map(int, re.findall(rf'^stratum_call_seconds_count\{{database="{database}",table="",kind="write"\}} (\d+)', pages, re.MULTILINE)))


def is_known_full():
    """Until a count has been stored and told, writes are only paced. ZooKeeper's refusal does not say which, and etcd's does."""
    connection = HTTPConnection(*cluster._address(gateway, "etcd"), timeout=60)
    connection.request("POST", "/v3/kv/put", '{"key": "a2V5"}')
    return b"over its quota of space" in connection.getresponse().read()


session, etcd = connect(), Etcd(cluster._address(gateway, "etcd"))
need(wait_for(lambda: etcd.put("key"), 60), "an ordinary put is refused")
need(session.make("/node") == 0, "an ordinary create is refused")
for _ in range(WRITES - 1):
    need(session.call(SET_DATA, set_data("/node", "x" * 20_000))[0] == 0 and etcd.put("key", "x" * 20_000), "an ordinary write is refused")
for database in ("namespace", "kv"):
    wait_for(lambda database=database: writes_counted(database) >= WRITES, 30)
    cluster.must("quota", "set", database, "--space", "10KiB")
need(wait_for(lambda: "19." in cluster.must("quota", "list"), 60), "the namespace is not counted")
problems += [f"{WRITES} writes to {it} were counted as {count}" for it in ("namespace", "kv") if (count := writes_counted(it)) != WRITES]

if not wait_for(lambda: session.call(SET_DATA, set_data("/node", "x" * 20_000))[0] == QUOTA_EXCEEDED and not etcd.put("key") and is_known_full(), 60):
    problems.append("writes through the gateway are not refused")
for name, nodes in (("the gateway", [gateway]), ("every node", cluster.nodes)):
    cluster.kill(*nodes)
    cluster.start(*nodes)
    codes = []

    def is_answered(codes=codes):
        try:
            codes.append(connect().make("/another"))
        except OSError:
            return False
        return True

    need(wait_for(is_answered, 120, pause=0.01), "the gateway answers nothing")
    if codes != [QUOTA_EXCEEDED]:
        problems.append(f"after a restart of {name}, a create got {codes[0]}")

need(wait_for(lambda: not cluster.unhealthy(), 120), "the cluster is not healthy")
session = connect()
if session.make("/another") != QUOTA_EXCEEDED or session.call(DELETE_NODE, string("/node") + i32(-1))[0] != 0:
    problems.append("a delete did not follow a refusal in its session")
if not wait_for(lambda: session.make("/another") == 0, 60):
    problems.append("the emptied namespace takes no write")
verdict(problems, "calls through a gateway are counted once, and limited")
