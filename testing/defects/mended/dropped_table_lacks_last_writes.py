#!/usr/bin/env -S python3 -B
"""A dropped table must come back with every write that was acknowledged, or `table restore` must say that it cannot, and ask.

Tables are dropped while clients write to them, while the archive is away, after a split and a new index whose points the archive has lost, and after
the backup was stopped. In the first three the archive comes to have the log, so the restore must succeed. Each is restored at once.
"""
import itertools
import os
import threading
import time
from pathlib import Path

from lib import Cluster, need, say, verdict, wait_for
from lib.backups import start_backup
from lib.instance_backups import SMALL

WRITERS = 8

cluster = Cluster(nodes=3, shards=2, tune=SMALL)
for name in "busy", "away", "split", "stopped":
    cluster.ok("PUT", f"/v1/tables/{name}")
folder = start_backup(cluster, "--ship-every", "60s")


def partitions(table):
    found, page = set(), ""
    while page is not None:
        answer = cluster.ok("GET", f"/v1/tables/{table}/rows?page={page}")
        found, page = found | {row["partition"] for row in answer["rows"]}, answer.get("next")
    return found


def write(table, names):
    for name in names:
        cluster.ok("PUT", f"/v1/tables/{table}/rows/{name}/", {"v": 1})
    return set(names)


def drop(table):
    cluster.ok("DELETE", f"/v1/tables/{table}", timeout=60)


def lack(table, acknowledged):
    code, said = cluster.cli("table", "restore", table, folder)
    say(f"{table}: {said}")
    if code != 0:
        return f"{table} is not restored: {said}"
    missing = acknowledged - partitions(table)
    return missing and f"{table} came back without {len(missing)} of {len(acknowledged)} rows"


def while_busy():
    acknowledged, is_over = set(), threading.Event()

    def keep_writing(writer):
        for number in itertools.takewhile(lambda _: not is_over.is_set(), itertools.count()):
            if cluster.http("PUT", f"/v1/tables/busy/rows/w{writer}-{number}/", {"v": 1})[0] == 200:
                acknowledged.add(f"w{writer}-{number}")
    writers = [threading.Thread(target=keep_writing, args=(writer,), daemon=True) for writer in range(WRITERS)]
    for writer in writers:
        writer.start()
    need(wait_for(lambda: len(acknowledged) > 200, 60), "few writes are taken")
    drop("busy")
    is_over.set()
    for writer in writers:
        writer.join()
    return lack("busy", acknowledged)


def while_archive_is_away():
    os.rename(folder, f"{folder}-away")
    acknowledged = write("away", [f"p{k}" for k in range(20)])
    drop("away")
    os.rename(f"{folder}-away", folder)
    return lack("away", acknowledged)


def after_unseen_split():
    acknowledged = write("split", [f"p{k}" for k in range(40)])
    cluster.must("backup", "wait")
    kept = set(Path(folder, "points").iterdir())
    cluster.must("shard", "split", "s2")
    acknowledged |= write("split", [f"q{k}" for k in range(40)])
    cluster.must("table", "index", "split", "v")
    drop("split")
    cluster.must("backup", "wait")
    lost = set(Path(folder, "points").iterdir()) - kept
    cluster.must("backup", "wait")
    for batch in lost:
        batch.unlink()
    return lack("split", acknowledged) or (not cluster.ok("GET", "/v1/tables/split")["indexes"] and "split came back without its index")


def after_backup_has_stopped():
    cluster.must("backup", "stop")
    time.sleep(1)
    write("stopped", ["late"])
    drop("stopped")
    code, said = cluster.cli("table", "restore", "stopped", folder)
    say(f"stopped: {said}")
    if code == 0:
        return "late" not in partitions("stopped") and "a table that was dropped after the backup's end came back without its row, unasked"
    return ("--yes" not in said or cluster.cli("table", "restore", "stopped", folder, "--yes")[0] != 0) and f"it cannot be had with --yes: {said}"


verdict([while_busy(), while_archive_is_away(), after_unseen_split(), after_backup_has_stopped()], "each table had every write, or the command asked")
