#!/usr/bin/env -S python3 -B
"""O20: a table of ROWS rows is restored whole and in bounded memory, beside clients that lose nothing. Only an administrator may do that.

It prints how long that takes, and how long a write to another table takes before and meanwhile.
"""
import os
import statistics
import time

from common import SMALL, STRATUM, Cluster, Load, in_background, say, verdict

ROWS, MEMORY_MB_MAX = int(os.environ.get("ROWS", "200000")), 500
cluster = Cluster(shards=2, tls=True, tune={**SMALL, "store_memory_mib": 512, "flush_every": "10s"})
with open(file := f"{cluster.root}/rows.csv", "w") as rows:
    rows.write("partition,sort,owner,notes\n")
    rows.writelines(f"p{n // 10},{n},team-{n % 1000},x{os.urandom(112).hex()}\n" for n in range(ROWS))
for line in ["create t", "create small", "put small p s a=b", "create big", "index big owner", f"import big {file} --partition partition --sort sort", "feed big"]:
    cluster.must("table", "--timeout", 120, *line.split(), timeout=900)
cluster.must("backup", "start", folder := f"{cluster.root}/backup", "--ship-every", "1s")
cluster.must("backup", "wait", timeout=600)

cluster.add_client("owner", {"right": "admin", "on": "table"}, {"right": "admin", "on": "kv"}, {"right": "read", "on": "cluster"})
paths = ["leap", *(f"table/{step}" for step in ["check", "begin", "load", "fence", "open"])]
allowed = [path for path in paths if cluster.http("POST", f"/v1/restore/{path}", {}, who="owner")[0] != 403]

waits = []


def keep_timing():
    while load.is_running:
        began = time.monotonic()
        cluster.ok("PUT", "/v1/tables/t/rows/timed/s", {"v": 1})
        waits.append(time.monotonic() - began)
        time.sleep(0.01)


def writes():
    cuts = statistics.quantiles([*waits, *waits] or [0, 0], n=100, method="inclusive")
    waits.clear()
    return f"a write on a new connection takes {cuts[49] * 1000:.0f} ms, and {cuts[98] * 1000:.0f} ms at p99"


def restore(table):
    """Gives the most memory that the command had, in MB, or None if it failed."""
    began, command = time.monotonic(), cluster.spawn(STRATUM, "table", "restore", table, folder, "--to", f"{table}-copy", output=table)
    _, status, usage = os.wait4(command.pid, 0)
    say(f"{cluster.output(table).strip()}: {time.monotonic() - began:.1f} s, {usage.ru_maxrss // 1024} MB; {writes()}")
    return None if status else usage.ru_maxrss // 1024


def scan(table):
    return cluster.must("table", "--timeout", 120, "--json", "scan", table, timeout=600)


load = Load(cluster, pause=0.05)
in_background(keep_timing)
time.sleep(10)
say(f"before: {writes()}")
memory = [restore("small"), restore("big")]
verdict([allowed and f"one who does not administer the cluster may call {allowed}",
         load.lost(),
         load.errors and f"other clients had errors, such as {load.errors[0]}",
         not all(it and it <= MEMORY_MB_MAX for it in memory) and f"a restore failed, or took too much memory: {memory}",
         scan("big") != scan("big-copy") and "the copy differs"], "the table is whole, and no other client noticed")
