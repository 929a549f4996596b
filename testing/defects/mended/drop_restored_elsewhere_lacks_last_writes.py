#!/usr/bin/env -S python3 -B
"""A table is dropped while clients write to it, and is restored into another cluster before the archive's next round. It must have every write
that was acknowledged, or the command must ask. The same goes for an instance whose last writes the archive did not take in time.

A table that lives on is restored unasked. With CONTROL=1 `backup wait` follows the table's drop.
"""
import itertools
import os
import threading
from pathlib import Path

from lib import Cluster, need, say, verdict, wait_for
from lib.backups import start_backup
from lib.instance_backups import PORT, SMALL, keys, put, store_at

WRITERS = 8

cluster, other = Cluster(nodes=3, shards=1, tune=SMALL), Cluster(nodes=1, second=True, tune=SMALL)
for name in "busy", "living":
    cluster.ok("PUT", f"/v1/tables/{name}")
cluster.must("instance", "create", "kv", "staging", "--port", PORT)
folder = start_backup(cluster, "--ship-every", "60s")


def restore(*words):
    """Whether that was done unasked."""
    code, said = other.cli(words[0], "restore", words[1], folder, *words[2:])
    say(said)
    need(code == 0 or "--yes" in said, said)
    return code == 0


def partitions(table):
    found, page = set(), ""
    while page is not None:
        answer = other.ok("GET", f"/v1/tables/{table}/rows?page={page}")
        found, page = found | {row["partition"] for row in answer["rows"]}, answer.get("next")
    return found


def of_table():
    acknowledged, is_over = set(), threading.Event()

    def keep_writing(writer):
        for number in itertools.takewhile(lambda _: not is_over.is_set(), itertools.count()):
            if cluster.http("PUT", f"/v1/tables/busy/rows/w{writer}-{number}/", {"v": 1})[0] == 200:
                acknowledged.add(f"w{writer}-{number}")
    writers = [threading.Thread(target=keep_writing, args=(writer,), daemon=True) for writer in range(WRITERS)]
    for writer in writers:
        writer.start()
    need(wait_for(lambda: len(acknowledged) > 200, 60), "few writes are taken")
    cluster.ok("DELETE", "/v1/tables/busy", timeout=60)
    is_over.set()
    for writer in writers:
        writer.join()
    if os.environ.get("CONTROL"):
        cluster.must("backup", "wait")
    if not restore("table", "busy"):
        cluster.must("backup", "wait")
        if not restore("table", "busy"):
            return "the command asks, though the archive has the drop"
    missing = acknowledged - partitions("busy")
    return missing and f"the table came back without {len(missing)} of {len(acknowledged)} rows, unasked"


def of_instance():
    """A file in place of its shard's folder for the log lets the archive take all else."""
    cluster.must("backup", "wait")
    log = Path(folder, next(it["shard"] for it in cluster.ok("GET", "/v1/instances") if it["name"] == "staging"), "log")
    log.mkdir(exist_ok=True)
    log.rename(f"{cluster.root}/log-away")
    log.touch()
    need(put(store_at(cluster.nodes[0]), "klate"), "the instance takes no write")
    cluster.must("instance", "drop", "staging", "--yes")
    cluster.must("backup", "stop")
    log.unlink()
    os.rename(f"{cluster.root}/log-away", log)
    return restore("instance", "staging", "--port", PORT + 5) and "klate" not in keys(store_at(other.nodes[0], PORT + 5)) and "the instance came back without its key, unasked"


verdict([of_table(), not restore("table", "living") and "it asks about a table that lives on", of_instance()], "each had every write, or the command asked")
