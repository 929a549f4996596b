#!/usr/bin/env -S python3 -B
"""`table restore` is frozen in the middle of its rows, three times, on a cluster with TLS.

Through a split and a node's death it ends whole. Killed while its unique index is built, it goes on from there when it is run again.
After three nodes have lost their disks and `recover` has run, it fails and serves nobody, and then a new one ends whole.
"""
import json
import signal

from common import SMALL, STRATUM, Cluster, await_health, need, say, verdict, wait_for

ROWS, INDEXED_EVERY = 60_000, 10

cluster = Cluster(shards=2, tls=True, tune=SMALL)
folder, file = f"{cluster.root}/backup", f"{cluster.root}/rows.jsonl"
with open(file, "w") as lines:
    for n in range(ROWS):
        columns = {"text": "x" * 200} | ({} if n % INDEXED_EVERY else {"name": n})
        print(json.dumps({"partition": f"p{n % 5000}", "sort": str(n), "columns": columns}), file=lines)
for command in ("create", "t"), ("import", "t", file), ("index", "t", "name", "--unique"):
    cluster.must("table", *command, timeout=300)
cluster.must("backup", "start", folder, "--ship-every", "1s")
restore = ("table", "restore", "t", folder, "--at", cluster.must("backup", "wait"), "--to")


def rows_of(table):
    rows = map(json.loads, cluster.must("table", "scan", table, "--json").splitlines())
    return {(it["partition"], it["sort"]): it["columns"] for it in rows}


def description(table):
    code, said = cluster.cli("table", "describe", table, "--json")
    return json.loads(said) if code == 0 else {}


def frozen_among_rows(table):
    def loads():
        return cluster.ok("GET", "/metrics").split("\nstratum_table_calls_total{} ")[1].split()[0]
    command = cluster.spawn(STRATUM, *restore, table, "--cluster", cluster.json, output=f"{table}.log")
    need(wait_for(lambda: description(table), 60, 0.01), "the restore did not begin")
    before = int(loads())
    need(wait_for(lambda: int(loads()) > before + 5, 60, 0.01), "the restore sent no rows")
    command.send_signal(signal.SIGSTOP)
    need("global_indexes" not in description(table), "the rows were in too soon")
    return command


def flaw(table):
    found = cluster.cli("table", "lookup", table, f"name:={INDEXED_EVERY}")[1]
    return (rows_of(table) != saved or "text=" not in found) and f"{table} differs from the backup"


saved, problems = rows_of("t"), []
cluster.add_client("app", ("admin", "table", "theirs"))
problems.append(cluster.cli(*restore, "theirs", "--as", "app")[0] == 0 and "a client that does not administer the cluster restored a table")

command = frozen_among_rows("split")
for shard in "s1", "s2":
    cluster.must("shard", "split", shard)
cluster.kill(cluster.nodes[0])
command.send_signal(signal.SIGCONT)
problems.append(command.wait(300) != 0 and cluster.output("split.log") or flaw("split"))
cluster.start(cluster.nodes[0])
await_health(cluster)

command = frozen_among_rows("killed")
command.send_signal(signal.SIGCONT)
need(wait_for(lambda: "global_indexes" in description("killed"), 120, 0.01), "no index was begun")
command.kill()
need("unfinished" in description("killed"), "it ended too soon")
say(said := cluster.must(*restore, "killed", timeout=300))
problems += ["rows" in said and "it loaded the rows again", flaw("killed")]

command, lost = frozen_among_rows("lost"), cluster.nodes[2:]
cluster.kill(*lost)
for node in lost:
    node.wipe()
cluster.start(*lost)
need(wait_for(lambda: cluster.cli("recover", "--accept-loss", timeout=120)[0] == 0, 200), "the cluster was not recovered")
command.send_signal(signal.SIGCONT)
problems.append((command.wait(300) == 0 or cluster.cli("table", "scan", "lost")[0] == 0) and "it was opened after a recovery")
say(cluster.output("lost.log"), cluster.must(*restore, "lost", timeout=300))
verdict([*problems, flaw("lost")], "each restore ended whole, or served nobody")
