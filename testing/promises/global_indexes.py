#!/usr/bin/env -S python3 -B
"""docs/global-indexes.md: a global index has just its table's rows, through faults, splits, a restore and a loss.

Clients contend for few values while nodes are killed and paused, shards split, and a second index is built. The table
is then restored to several points. At last one shard is taken back to an old copy of itself, and must be indexed anew.
"""
import collections
import itertools
import random
import signal
import time

from common import SMALL, Cluster, in_background, log_of, need, say, verdict, wait_for

ROWS, EMAILS, TEAMS = 60, 90, 4
cluster = Cluster(nodes=10, shards=2, tune=SMALL)
cluster.ok("PUT", "/v1/tables/t?shards=2")
cluster.must("table", "index", "t", "email", "--unique")
cluster.must("backup", "start", folder := f"{cluster.root}/backup", "--ship-every", "250ms", "--snapshot-every", "20s")
cluster.must("backup", "wait")
answers, problems, is_running = collections.Counter(), [], True


def keep_writing():
    session = cluster.ok("POST", "/v1/sessions")["session"]
    for request in itertools.takewhile(lambda _: is_running, itertools.count(1)):
        path = f"/v1/tables/t/rows/{random.randrange(ROWS)}/?session={session}&request={request}&settled_below={request}"
        row = {"email": random.randrange(EMAILS), "team": random.randrange(TEAMS)}
        method, body = random.choice([("PUT", row), ("PUT", row), ("PATCH", {"team": row["team"]}), ("DELETE", None)])

        def send(method=method, path=path, body=body):
            code = cluster.http(method, path, body, node=random.choice(cluster.nodes), timeout=1)[0]
            return code in (200, 409) and code

        answers[wait_for(send, 60)] += 1


def indexes(of):
    code, described = of.http("GET", "/v1/tables/t")
    return described.get("global_indexes", []) if code == 200 else []


def all_rows(of, method, path, body=None):
    rows, page = [], ""
    while page is not None:
        answer = need(wait_for(lambda page=page: [it for code, it in [of.http(method, f"{path}?page={page}", body)] if code == 200], 30), path)[0]
        rows, page = rows + answer["rows"], answer.get("next")
    return sorted(rows, key=lambda row: row["partition"])


def compare(of, when):
    """A claim with no row would make its look-up fail."""
    if not wait_for(lambda: (all_ := indexes(of)) and all(it["ready"] for it in all_), 60):
        return problems.append(f"{when}, the indexes are {indexes(of)}")
    rows = all_rows(of, "GET", "/v1/tables/t/rows")
    for index in indexes(of):
        (column,) = index["columns"]
        for value in range(EMAILS if column == "email" else TEAMS):
            due, found = [it for it in rows if it["columns"].get(column) == value], all_rows(of, "POST", "/v1/tables/t/lookup", {column: value})
            problems.append((found != due or index["unique"] and len(due) > 1) and f"{when}, {column} {value} gives {found}, and the rows are {due}")
    return None


def was_built_again(of, table):
    return any(f'global index of "{table}"' in log_of(node).replace("\\", "") for node in of.nodes)


def is_on_others(table):
    (route,) = cluster.ok("GET", f"/v1/tables/{table}/routes")["routes"]
    return others[0].entry["table"] in route["writers"]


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


def write_while(work):
    global is_running
    is_running = True
    clients = [in_background(keep_writing) for _ in range(6)]
    work()
    is_running = False
    for client in clients:
        client.join()


def cause_trouble():
    for step in range(6):
        if step == 2:
            cluster.must("table", "index", "t", "team", "--global", "--no-wait")
        strike(cluster.node(cluster.shard(f"s{1 + step % 2}")["sequencer"]))
        if step in (1, 4):
            cluster.must("shard", "split", f"s{1 + step % 2}")


write_while(cause_trouble)
say(f"the writes were answered {dict(answers)}")
need(answers[200] and answers[409], "no write was applied, or none was a duplicate")
compare(cluster, "after the faults")
cluster.must("backup", "wait")
points = [line.split()[0] for line in cluster.must("backup", "list", folder, "--points").splitlines() if "behind" not in line]
cluster.must("backup", "stop")

# s2 gets nodes of its own. All of those but an old copy of one are then lost.
members = need(wait_for(cluster.status, 20), "no status")["meta_store"]["members"]
others = [node for node in cluster.nodes if node.id not in members]
for shard in cluster.status()["shards"]:
    nodes = ",".join([it.id for it in others] if shard["id"] == "s2" else members)
    need(wait_for(lambda shard=shard, nodes=nodes: cluster.cli("shard", "move", shard["id"], nodes)[0] == 0, 90), "a shard does not move")
# The table `apart` has no part on s2, but a transaction that `t` decided has changed its index. `alone` has had none.
for name in ("apart", "alone"):
    while cluster.ok("PUT", f"/v1/tables/{name}?shards=1") and is_on_others(name):
        cluster.ok("DELETE", f"/v1/tables/{name}")
        cluster.ok("PUT", f"/v1/tables/filler-{random.random()}?shards=1")
    cluster.must("table", "index", name, "email", "--unique")
cluster.must("table", "transact", "put", "t", "first", "", "n:=1", "--and", "put", "apart", "0", "", "email:=1")
cluster.must("table", "put", "alone", "0", "", "email:=1")
cluster.kill(others[0])
write_while(lambda: time.sleep(3))
cluster.kill(*others[1:])
for node in others[1:]:
    node.wipe()
for node in others:
    node.start()
need(wait_for(lambda: cluster.cli("recover", "--accept-loss")[0] == 0, 90), "no recovery")
holders = collections.defaultdict(list)
for row in all_rows(cluster, "GET", "/v1/tables/t/rows"):
    holders[row["columns"].get("email")].append(row["partition"])
twins = [name for email, names in holders.items() if email is not None for name in names[1:]]
say(f"the loss left {len(twins)} duplicates")
if twins:
    problems.append(not wait_for(lambda: any("same value" in it.get("obstacle", "") for it in indexes(cluster)), 60) and "no duplicate is named")
    problems.append(cluster.http("PUT", "/v1/tables/t/rows/new/", {"email": EMAILS})[0] != 503 and "a value is taken unchecked")
for name in twins:
    need(wait_for(lambda name=name: cluster.http("DELETE", f"/v1/tables/t/rows/{name}/")[0] == 200, 30), "a duplicate cannot be deleted")
compare(cluster, "after the loss")
problems.append(not wait_for(lambda: was_built_again(cluster, "apart"), 30) and "an index that another table's loss may have torn is kept")
problems.append(was_built_again(cluster, "alone") and "an index that no loss concerns is built again")
cluster.shut_down()

whole = [point for point in points if cluster.cli("backup", "verify", folder, "--point", point)[0] == 0]
for point in random.sample(whole, 4):
    restored = Cluster(nodes=1, second=True, tune=SMALL, command=("restore", folder, "--point", point))
    compare(restored, f"at point {point}")
    problems.append(was_built_again(restored, "t") and f"point {point} is whole, and was indexed anew")
    restored.shut_down()
verdict(problems, "every index had just the rows")
