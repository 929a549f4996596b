#!/usr/bin/env -S python3 -B
"""Each node in turn gets SIGTERM and is started again, under the load of `stratum bench`. No write may take effect and go unanswered.

Clients write at that node and at the next: rows and transactions, alone and on pipelines, rows over HTTP, etcd's keys, and entries of a
bare log. None has a session, and each dials its one address again. A refusal is an answer, and so is "outcome unknown" from the stopping node.
But the next node forwards to the stopping one, and must hear what became of all that it sent.
Watches, a follower of the log and a silent connection stay open meanwhile, and must not hold the stop up until its deadline.
"""
import itertools
import signal
import socket
import time
from collections import Counter, defaultdict

from lib import STRATUM, Cluster, in_background, need, say, verdict, wait_for
from lib.compat_clients import Etcd
from lib.log_faults import create_log, read_log
from lib.wire import PIPELINE, field, fields, framed

TABLES, LOGS, WINDOW = "/stratum.table.v1.TableStore/", "/stratum.log.v1.Logs/", 8
GAVE_UP = "could not answer all in time"

cluster, numbers = Cluster(nodes=6, shards=2, tune={"store_memory_mib": 64}), itertools.count()
cluster.ok("PUT", "/v1/tables/t")
cluster.ok("PUT", "/v1/tables/t/feed?retention_ms=600000")
create_log(cluster, "journal")
answered, unanswered, in_doubt = Counter(), defaultdict(list), []


def put(partition):
    return field(1, field(1, partition) + field(2, "s")) + field(3, b"")


def row(key):
    return field(1, "t") + field(3, put(key))


def two_rows(key):
    return b"".join(field(2, field(1, "t") + field(2, put(it))) for it in (key, f"{key}-b"))


def begin(owed):
    key = f"k{next(numbers)}"
    owed.append(key)
    return key


def end(kind, owed, key, has_succeeded):
    owed.remove(key)
    answered[kind] += has_succeeded


def unary(method, request):
    def send(kind, node, owed):
        tables = cluster.tables(node, timeout=20)
        while not tables.must_go:
            key = begin(owed)
            end(kind, owed, key, tables.call(TABLES + method, request(key)) is not None)
    return send


def pipelined(number, request):
    def send(kind, node, owed):
        tables = cluster.tables(node, timeout=20)
        stream, began = tables.open(PIPELINE), {}
        while is_running:
            while len(owed) < WINDOW:
                key = begin(owed)
                began[key] = time.monotonic()
                tables.write(stream, framed(field(1, field(1, int(key[1:]) + 1) + field(number, request(key)))))
            if (message := tables.read(stream)) is None:
                return
            for reply in map(fields, fields(message).get(1, [])):
                key = f"k{reply[1][0] - 1}"
                end(kind, owed, key, 5 not in reply)
                # One that took a second may have run out of time on a busy machine.
                if 5 in reply and 1 not in fields(reply[5][0]) and node is not stopping and time.monotonic() - began[key] < 1:
                    in_doubt.append(key)
        owed.clear()
    return send


def over_http(kind, node, owed):
    key = begin(owed)
    if status := cluster.http("PUT", f"/v1/tables/t/rows/{key}/s", {"v": 1}, node=node, timeout=20)[0]:
        end(kind, owed, key, status in (200, 201))


def etcd_puts(kind, node, owed):
    etcd = Etcd(cluster._address(node, "etcd"))
    while not etcd.must_go:
        key = begin(owed)
        end(kind, owed, key, bool(etcd.put(f"{key}/")))


def appends(kind, node, owed):
    logs = cluster.tables(node, timeout=20)
    stream = logs.open(LOGS + "Append")
    while True:
        while len(owed) < WINDOW:
            logs.write(stream, framed(field(1, "journal") + field(2, begin(owed))))
        if (message := logs.read(stream)) is None:
            return
        for outcome in fields(message).get(1, []):
            end(kind, owed, owed[0], 2 not in fields(outcome))


PIPELINES = {"pipelined rows": pipelined(4, row), "pipelined transactions": pipelined(6, two_rows)}
KINDS = {"rows": unary("Write", row), "transactions": unary("Transact", two_rows), "rows over HTTP": over_http, "etcd's keys": etcd_puts,
         "entries": appends, **PIPELINES}


def keep_sending(kind, node):
    while is_running:
        owed = []
        try:
            KINDS[kind](kind, node, owed)
        except OSError:
            pass
        unanswered[kind] += owed
        time.sleep(0.01)


def open_lasting(node):
    """What never ends by itself, and whose clients read nothing."""
    tables, http = cluster.tables(node), socket.create_connection(cluster._address(node, "http"))
    tables.send(TABLES + "Watch", field(1, "t") + field(2, "quiet"))
    tables.send(LOGS + "Follow", field(1, "journal"))
    tables.send("/grpc.health.v1.Health/Watch", b"")
    tables.flush()
    http.sendall(b"GET /v1/tables/t/watch?partition=quiet HTTP/1.1\r\nhost: localhost\r\n\r\n")
    need(b" 200 " in http.recv(100), "a watch over HTTP does not begin")
    return [tables.socket, http, *(socket.create_connection(cluster._address(node, port)) for port in ("table", "etcd", "zookeeper", "http"))]


bench = cluster.spawn(STRATUM, "bench", "--rate", 2000, "--keys", 2000, "--threads", 1, "--seconds", 280, output="bench.log")
for stopping, other in zip(cluster.nodes, cluster.nodes[1:] + cluster.nodes[:1]):
    need(wait_for(lambda: not cluster.unhealthy(), 60), "the cluster is not healthy")
    is_running, before, lasting = True, answered.copy(), open_lasting(stopping)
    clients = [in_background(keep_sending, kind, stopping) for kind in KINDS for _ in range(2)]
    clients += [in_background(keep_sending, kind, other) for kind in PIPELINES]
    # One node has no copy of the log.
    need(wait_for(lambda before=before: all(answered[it] > before[it] + 20 for it in KINDS if it != "entries"), 60), f"clients are not served: {answered}")
    began = time.monotonic()
    stopping.stop(signal.SIGTERM)
    say(f"{stopping} took {time.monotonic() - began:.2f} s to stop")
    is_running = False
    for client in clients:
        client.join()
    for connection in lasting:
        connection.close()
    stopping.start()
need(bench.poll() is None, f"the load has ended: {cluster.output('bench.log')[-300:]}")
bench.terminate()
need(wait_for(lambda: not cluster.unhealthy(), 60) and answered["entries"] > 100, f"the cluster is not healthy, or took few entries: {answered}")

entries, etcd = set(read_log(cluster, "journal", 60)), Etcd(cluster._address(cluster.nodes[0], "etcd"))
need(len(entries) >= answered["entries"], "the log cannot be read whole")


def took_effect(kind, key):
    if kind == "entries":
        return key in entries
    if kind == "etcd's keys":
        return etcd.count(f"{key}/") > 0
    return need(wait_for(lambda: {200: "there", 404: "absent"}.get(cluster.http("GET", f"/v1/tables/t/rows/{key}/s")[0]), 20), "a row cannot be read") == "there"


def gave_up(node):
    with open(node.log, errors="replace") as log:
        return GAVE_UP in log.read()


dropped = {kind: sum(took_effect(kind, key) for key in keys) for kind, keys in unanswered.items()}
late = list(filter(gave_up, cluster.nodes))
verdict([*(count and f"{count} {kind} took effect and got no answer" for kind, count in dropped.items()),
         in_doubt and f"{len(in_doubt)} writes at other nodes were left in doubt", late and f"{late} waited until the deadline"],
        f"every write that took effect was answered: {dict(answered)}")
