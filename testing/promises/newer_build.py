#!/usr/bin/env -S python3 -B
"""O13: an entry, a store or a peer of a newer build is refused, and never misread, skipped or discarded.

This build is the newer one, and OLD (the last release) meets what it wrote. So this judges the old build's refusals, and that
this build marks what it writes. `a_folder_in_a_newer_format_is_refused_and_left_alone` has this build refuse. A peer of a later
protocol is played here. No real build lacks a layer that can be switched, so a silent replica stands for that.
"""
import os
import re
import socket
import time

from common import SMALL, STRATUM, Cluster, Load, await_health, clusters, log_of, need, restart, verdict, wait_for

OLD = os.path.abspath(need(os.environ.get("OLD"), "set OLD to the program of the last release"))
problems = []


def must_stop(node, what):
    """It says to upgrade, and answers no read from its own store. With this build it goes on, from the store that it had."""
    from_byte = len(log_of(node))
    node.entry["argv"][0] = OLD
    node.start()
    problems.append(not wait_for(lambda: re.search("upgrade|from a newer build", log_of(node)[from_byte:]), 30) and f"at {what}, {node} says: {node.last_words()}")
    time.sleep(3)
    problems.append(not cluster.unhealthy(node) and f"{node} is healthy with {what}")
    cluster.ok("PUT", "/v1/tables/t/rows/latest/s", {"v": what}, node=cluster.nodes[0])
    code, answer = cluster.http("GET", "/v1/tables/t/rows/latest/s", node=node)
    problems.append((code == 404 or code == 200 and answer["columns"]["v"] != what) and f"with {what}, {node} answers {answer}")
    restart(node, STRATUM)
    await_health(cluster)
    said = log_of(node)[from_byte:]
    problems.append(("must rebuild" in said or "damaged" in said) and f"{node} took {what} for damage")


clusters.STRATUM = OLD
cluster = Cluster(shards=1, tune={**SMALL, "absence_max": "10m", "replace_after": "20s"})
cluster.ok("PUT", "/v1/tables/t")
load, last = Load(cluster, cluster.nodes[:2], pause=0.05), cluster.nodes[-1]
for node in cluster.nodes[:-1]:
    restart(node, STRATUM)
    await_health(cluster)
newest = max(it["format"] for it in need(wait_for(cluster.status, 30), "no status")["nodes"])
last.stop()
need(wait_for(lambda: any(f"is now in format {newest}" in log_of(it) for it in cluster.nodes), 90), "the others do not raise the format without it")
cluster.ok("PUT", "/v1/tables/t/rows/raised/s", {"v": 1})
must_stop(last, "a newer entry")
time.sleep(5)
last.stop()
must_stop(last, "a newer store")
problems += [load.lost(last), wait_for(lambda: not cluster.ailments(), 30) is False and cluster.ailments()]

host, port = last.entry["http"].rsplit(":", 1)
with socket.create_connection((host, int(port) + 4), 10) as peer:
    peer.sendall(b"stratum" + bytes([200, 201]))
    problems.append(b"upgrade" not in (said := peer.recv(1000)) and f"a newer peer is told {said}")

cluster.must("layer", "disable", "lease")
last.stop()
code, said = cluster.cli("layer", "enable", "lease")
problems.append((code == 0 or last.id not in said) and f"with a silent replica, enabling a layer gave {code}: {said}")
last.start()
await_health(cluster)
cluster.must("layer", "enable", "lease")
verdict(problems, "a newer entry, store and peer were refused, and so was a layer that a replica could not vouch for")
