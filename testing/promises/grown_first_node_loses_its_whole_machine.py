#!/usr/bin/env -S python3 -B
"""A cluster grows from one node to five. Its first node's whole machine then goes back to when it was alone: the data folder, and the
members file too.

While the others run, it must give no old row and lose no write. If it starts while they are all down, it must wait.
An operator then wrongly tells it to go on alone. Once they are back it must stop, and they must hold their rows and none of its.
"""
import itertools
import os
import time

from common import Cluster, fail, need, verdict, wait_for
from lib.first_node import start_after_reboot
from lib.ops_cluster import grow, row, value

numbers = itertools.count(1)


def call_for_a_while(cluster, node):
    """What it gave for the first row, and the rows that it acknowledged."""
    seen, acknowledged, deadline = [], [], time.monotonic() + 8
    while time.monotonic() < deadline:
        time.sleep(0.05)
        seen.append(value(cluster, row(0), node))
        k = next(numbers)
        acknowledged += [k] * (cluster.http("PUT", row(k), {"v": k}, node=node, timeout=1)[0] == 200)
    return seen, acknowledged


def put_the_first_machine_back(others_run: bool) -> list[str | bool]:
    cluster = Cluster(nodes=1, command=("up", "--may-grow"))
    first, copy = cluster.nodes[0], f"{cluster.root}/copy"
    cluster.ok("PUT", "/v1/tables/t")
    cluster.ok("PUT", row(0), {"v": "old"})
    first.copy_data(copy)
    grow(cluster)
    others = cluster.nodes[1:]
    cluster.ok("PUT", row(0), {"v": "new"})
    stopped = [] if others_run else others
    cluster.kill(first, *stopped)
    first.replace_data(copy)
    if os.path.exists(members_file := f"{cluster.dir}/n1.toml.members"):
        os.remove(members_file)
    start_after_reboot(first)

    seen, acknowledged = call_for_a_while(cluster, first)
    if not others_run:
        if "old" in seen or acknowledged:
            fail(f"{first} serves alone, though nobody has told it to")
        need(wait_for(lambda: cluster.cli("resume", "--node", first.entry["http"])[0] == 0, 60), f"{first} does not resume")
        seen, acknowledged = call_for_a_while(cluster, first)
    cluster.start(*stopped)
    if not wait_for(lambda: value(cluster, row(0), others[0]) == "new", 40):
        fail("the other four do not serve the newest row")
    need(acknowledged, f"{first} took no write")
    lost = sum(value(cluster, row(k), others[0]) == "missing" for k in acknowledged)
    if others_run:
        cluster.kill(*cluster.nodes)
        return ["old" in seen and f"{first} gave a row that had been overwritten, {seen.count('old')} times",
                lost > 0 and f"{lost} of the {len(acknowledged)} writes that {first} acknowledged are gone"]
    return [not first.has_ended(5) and f"{first} runs on alone beside its cluster",
            lost < len(acknowledged) and f"the cluster has rows that {first} wrote alone"]


verdict(put_the_first_machine_back(others_run=True) + put_the_first_machine_back(others_run=False),
        "the first node caught up beside a running cluster, waited when it was alone, and stopped after it had been told to run alone")
