#!/usr/bin/env -S python3 -B
"""A dropped instance must come back with every write that was acknowledged, or `instance restore` must say that it cannot, and ask.

One is dropped while clients write to it, and its copy must take writes again. Another is dropped while the archive is away. The drop
of a third is cut short while it waits for the archive: the cluster must finish that, or the instance must take writes as before.
"""
import contextlib
import itertools
import os
import threading
import time

from lib import STRATUM, Cluster, need, say, verdict, wait_for
from lib.backups import start_backup
from lib.instance_backups import PORT, SMALL, keys, listed, put, store_at

WRITERS = 6

cluster = Cluster(nodes=3, shards=1, tune=SMALL)
cluster.must("instance", "create", "kv", "staging", "--port", PORT)
folder = start_backup(cluster, "--ship-every", "60s")


def store():
    return store_at(cluster.nodes[0])


def restore(*options):
    code, said = cluster.cli("instance", "restore", "staging", folder, "--port", PORT, *options)
    say(said)
    return code, said


def while_busy():
    acknowledged = set()

    def keep_writing(writer):
        own = store()
        with contextlib.suppress(OSError):
            for number in itertools.count():
                if put(own, f"k{writer}-{number}"):
                    acknowledged.add(f"k{writer}-{number}")
                elif not listed(cluster, "staging"):
                    return
    writers = [threading.Thread(target=keep_writing, args=(writer,), daemon=True) for writer in range(WRITERS)]
    for writer in writers:
        writer.start()
    need(wait_for(lambda: len(acknowledged) > 200, 60), "few writes are taken")
    began = time.monotonic()
    cluster.must("instance", "drop", "staging", "--yes")
    was_in_time = time.monotonic() - began < 10
    for writer in writers:
        writer.join()
    code, said = restore()
    if code != 0:
        need(restore("--yes")[0] == 0, "the instance cannot be had with --yes")
        return (was_in_time or "--yes" not in said) and f"it is not restored: {said}"
    missing = acknowledged - need(wait_for(lambda: keys(store()), 20), "the copy answers no read")
    return missing and f"it came back without {len(missing)} of {len(acknowledged)} keys"


def while_archive_is_away():
    cluster.must("backup", "wait")
    os.rename(folder, f"{folder}-away")
    if not wait_for(lambda: put(store(), "klate"), 20):
        return "the copy takes no write"
    cluster.must("instance", "drop", "staging", "--yes")
    os.rename(f"{folder}-away", folder)
    code, said = restore()
    if code == 0:
        return "klate" not in keys(store()) and "it came back without a key that was written while the archive was away, unasked"
    return ("--yes" not in said or restore("--yes")[0] != 0) and f"it cannot be had with --yes: {said}"


def takes_writes_or_is_gone():
    with contextlib.suppress(OSError):
        if put(store(), "kagain"):
            return True
    code, instances = cluster.http("GET", "/v1/instances")
    return code == 200 and all(it["name"] != "staging" for it in instances)


def when_cut_short():
    os.rename(folder, f"{folder}-away")
    dropping = cluster.spawn(STRATUM, "instance", "drop", "staging", "--yes", output="drop.log")
    time.sleep(4)
    dropping.kill()
    cluster.kill(*cluster.nodes)
    os.rename(f"{folder}-away", folder)
    cluster.start(*cluster.nodes)
    return not wait_for(takes_writes_or_is_gone, 90, 1) and "a drop that was cut short has left the instance closed"


verdict([while_busy(), while_archive_is_away(), when_cut_short()], "it had every write, or the command asked")
