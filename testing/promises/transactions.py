#!/usr/bin/env -S python3 -B
"""docs/transactions.md: transfers keep their sum in every read-only transaction and every restore, and each takes effect once.

Nodes are killed and paused, and shards split and move. At last one shard loses most of its disks. Status must then name the
partitions that stay held, and none may be held after `recover`.
"""
import itertools
import random
import signal
import time

from common import SMALL, Cluster, in_background, need, say, verdict, wait_for

ACCOUNTS = [f"a{number}" for number in range(40)]
cluster = Cluster(nodes=10, shards=2, tune=SMALL)
cluster.ok("PUT", "/v1/tables/t?shards=2")
cluster.must("backup", "start", folder := f"{cluster.root}/backup", "--ship-every", "250ms", "--snapshot-every", "20s")
cluster.must("backup", "wait")
applied, sums, problems, is_running = [], [], [], True


def balances(of, node=None):
    code, answer = of.http("POST", "/v1/transactions", [{"table": "t", "partition": it, "gets": [""]} for it in ACCOUNTS], node=node)
    return code == 200 and [(it["gets"][0] or {"columns": {"v": 0}})["columns"]["v"] for it in answer["results"]]


def keep_transferring():
    session = cluster.ok("POST", "/v1/sessions")["session"]
    for request in itertools.takewhile(lambda _: is_running, itertools.count(1)):
        amounts = dict(zip(random.sample(ACCOUNTS, 3), random.sample([-5, 2, 3], 3)))
        parts = [{"table": "t", "partition": it, "mutations": [{"sort": "", "add": {"v": amounts[it]}}]} for it in amounts]
        path = f"/v1/transactions?session={session}&request={request}&settled_below={request}"
        if wait_for(lambda: cluster.http("POST", path, parts, node=random.choice(cluster.nodes), timeout=1)[0] == 200, 60):
            applied.append(amounts)


def keep_summing():
    while is_running:
        sums.extend(sum(it) for it in [balances(cluster, random.choice(cluster.nodes))] if it)
        time.sleep(0.3)


def strike(node):
    if random.random() < 0.5:
        cluster.kill(node)
        time.sleep(1.5)
        cluster.start(node)
    else:
        node.send(signal.SIGSTOP)
        time.sleep(1.5)
        node.send(signal.SIGCONT)
    need(wait_for(lambda: not cluster.unhealthy(), 60), "health does not return")


members = need(wait_for(cluster.status, 20), "no status")["meta_store"]["members"]
others = [node.id for node in cluster.nodes if node.id not in members]
clients = [in_background(it) for it in [keep_summing] + [keep_transferring] * 6]
for step in range(8):
    strike(cluster.node(cluster.shard(f"s{1 + step % 2}")["sequencer"]))
    if step in (1, 4):
        cluster.must("shard", "split", f"s{1 + step % 2}")
for shard in cluster.status()["shards"]:
    nodes = ",".join(others if shard["id"] == "s2" else members)
    need(wait_for(lambda shard=shard, nodes=nodes: cluster.cli("shard", "move", shard["id"], nodes)[0] == 0, 90), "a shard does not move")
is_running = False
for client in clients:
    client.join()
say(f"{len(applied)} transfers, and {len(sums)} sums")
expected = [sum(it.get(account, 0) for it in applied) for account in ACCOUNTS]
problems.append(wait_for(lambda: balances(cluster), 20) != expected and "the balances are not those of the acknowledged transfers")
problems.append((any(sums) or not sums) and f"read-only transactions saw the sums {set(sums)}")
cluster.must("backup", "wait")
points = [line.split()[0] for line in cluster.must("backup", "list", folder, "--points").splitlines() if "behind" not in line]
cluster.must("backup", "stop")

# The leader of s2 goes on to begin transactions, and can decide none. Each account is first in one.
leader = cluster.node(cluster.shard("s2")["sequencer"])
lost = [cluster.node(it) for it in others if it != leader.id][:3]
for node in lost:
    node.send(signal.SIGSTOP)
for account in ACCOUNTS:
    parts = [{"table": "t", "partition": it, "gets": [""]} for it in (account, f"beside {account}")]
    in_background(lambda parts=parts: cluster.http("POST", "/v1/transactions", parts, node=leader))
time.sleep(1)
cluster.kill(*lost)
is_named = wait_for(lambda: any("transaction" in it for it in cluster.findings(cluster.node(members[0]))), 30)
problems.append(not is_named and "status names no held partition")
for node in lost:
    node.wipe()
    node.start()
warned = need(wait_for(lambda: [said for code, said in [cluster.cli("recover", "--accept-loss")] if code == 0], 60), "no recovery")[0]
problems.append("half done" not in warned and "recover does not warn of transactions")
problems.append(not wait_for(lambda: cluster.http("GET", "/v1/tables/t/rows")[0] == 200, 30) and "a partition stays held after the recovery")
cluster.shut_down()

whole = [point for point in points if cluster.cli("backup", "verify", folder, "--point", point)[0] == 0]
for point in random.sample(whole, 5):
    restored = Cluster(nodes=1, second=True, tune=SMALL, command=("restore", folder, "--point", point))
    found = wait_for(lambda restored=restored: balances(restored), 30)
    problems.append((not found or sum(found)) and f"point {point} has the balances {found}")
    restored.shut_down()
verdict(problems, "every sum was right, and nothing stayed held")
