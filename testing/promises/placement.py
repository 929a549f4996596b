#!/usr/bin/env -S python3 -B
"""F6: no zone or rack holds a majority of a log where that can be avoided, and what cannot be met is refused.

Twelve nodes in three zones are founded, split, drained and repaired. Then the zones become racks of one zone, with other members.
The tests `a_second_node_of_one_id_is_refused_and_a_replacement_is_not` and `one_node_grows_to_five_copies_and_can_then_leave` have
the duplicate ID, and the drain that leaves too few.
"""
import collections
import re

from common import SMALL, Cluster, await_health, config_of, need, say, verdict, wait_for

cluster = Cluster(nodes=12, shards=4, command=("up", "--zones", 3), tune={**SMALL, "replace_after": "10s", "balance_after": "2s"})
cluster.ok("PUT", "/v1/tables/t")
domain = {node.id: at % 3 for at, node in enumerate(cluster.nodes)}
problems = []


def groups():
    status = need(wait_for(cluster.status, 30), "no node gives a status")
    return {"the MetaStore": status["meta_store"]["members"], **{shard["id"]: shard["log_servers"] for shard in status["shards"]}}


def crowded():
    return {name: nodes for name, nodes in groups().items() if max(collections.Counter(map(domain.get, nodes)).values()) > 2}


def check(when):
    say(when, groups())
    problems.append((found := crowded()) and f"{when}, one domain has a majority of {found}")


def await_leaving(node):
    need(wait_for(lambda: all(node.id not in it and len(it) == 5 for it in groups().values()), 120), f"{node} was not replaced")


check("once founded")
cluster.must("shard", "split", "s2")
cluster.must("log", "create", "bare")
check("after a split and a new log")
for words, why in [("shard move s2 n1,n4,n7,n2,n3", "one zone"), ("shard replicas s2 13", "only 12 nodes"), ("shard move s2 n1,n2,n3,n4,n99", "n99")]:
    code, said = cluster.cli(*words.split())
    problems.append((code == 0 or why not in said) and f"`{words}` gave {code}: {said}")
drained, dead = cluster.node("n4"), cluster.node("n2")
cluster.must("node", "drain", drained, timeout=180)
await_leaving(drained)
check("after a drain")
cluster.kill(dead)
await_leaving(dead)
check("after a death")

cluster.must("node", "drain", drained, "--cancel")
home = groups()["s1"]
others = [node.id for node in cluster.nodes if node.id not in home[:4]]
domain = {**dict.fromkeys(home[:4], 0), **{name: 1 + at % 2 for at, name in enumerate(others)}}
cluster.kill(*cluster.nodes)
for node in cluster.nodes:
    text = re.sub(r"(?m)^(zone|rack) = .*\n", "", config_of(cluster, node).read_text())
    config_of(cluster, node).write_text(f'zone = "z1"\nrack = "r{domain[node.id]}"\n{text}')
cluster.start(*cluster.nodes)
await_health(cluster)
wait_for(lambda: not crowded(), 180, pause=1)
check("three minutes after four of s1's nodes were put in one rack")
verdict(problems, "no zone or rack had a majority of a log or of the MetaStore, and three placements were refused")
