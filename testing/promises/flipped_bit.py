#!/usr/bin/env -S python3 -B
"""G8, G9, O3: a value is changed in one replica's memory, under load, as a bad chip would change it.

A *plain* change must never be served. A *forged* one has its row's checksum put right, as if the bit had flipped just before that
was taken, so only the other replicas can tell. It must be served at first, and no longer once its row is updated or `/v1/verify`
has run. No other replica may ever show either, though it was emptied and took a snapshot meanwhile, and all must be mended in a minute.

With the argument `young`, each is done to a new cluster, before the shard's log has first been trimmed.
"""
import ctypes
import os
import signal
import struct
import sys
import time
from pathlib import Path

from common import Cluster, Load, fail, log_of, need, say, verdict, wait_for
from judged_load import JudgedLoad

SECONDS_MAX = 10  # The promise is "about two".
KEY_BYTES_MAX = 200
xxh3 = ctypes.CDLL("libxxhash.so.0").XXH3_64bits_withSeed
xxh3.argtypes, xxh3.restype = [ctypes.c_char_p, ctypes.c_size_t, ctypes.c_uint64], ctypes.c_uint64


def row_sum(key, value):
    return xxh3(key, len(key), xxh3(value, len(value), 0)) & 0xFFFFFFFF


def forge(memory, block, at, found, right, wrong):
    """In a store's memory, a row's checksum, its key's length and its value's length come before the two."""
    for start in range(found, max(found - 2 * KEY_BYTES_MAX, 16), -1):
        checksum, key_bytes, value_bytes = struct.unpack_from("<3I", block, start - 12)
        if key_bytes < KEY_BYTES_MAX and value_bytes < 4096:
            key, value = block[start:start + key_bytes], block[start + key_bytes:start + key_bytes + value_bytes]
            if checksum == row_sum(key, value):
                return os.pwrite(memory, struct.pack("<I", row_sum(key, value.replace(right, wrong))), at + start - 12)


def stop_between_flushes(node):
    """A flush may have written the row as it was already, and a forged change would then never show."""
    node.send(signal.SIGSTOP)
    time.sleep(0.05)
    if is_flushing := any(Path(node.data).rglob("draft-*.sst")):
        node.send(signal.SIGCONT)
    return not is_flushing


def corrupt(node, right, wrong, is_forged):
    if is_forged:
        need(wait_for(lambda: stop_between_flushes(node), 10), "a flush does not end")
    else:
        node.send(signal.SIGSTOP)
    count = 0
    with open(f"/proc/{node.pid}/maps") as maps, open(f"/proc/{node.pid}/mem", "r+b", 0) as memory:
        for words in map(str.split, maps.readlines()):
            start, end = (int(it, 16) for it in words[0].split("-"))
            if words[1] == "rw-p" and words[4] == "0":
                for at in range(start, end, 1 << 24):
                    block, found = os.pread(memory.fileno(), min(end - at, 1 << 24), at), -1
                    while (found := block.find(right, found + 1)) >= 0:
                        count += bool(os.pwrite(memory.fileno(), wrong, at + found))
                        if is_forged:
                            forge(memory.fileno(), block, at, found, right, wrong)
    node.send(signal.SIGCONT)
    return count


def strike(cluster, is_forged, how, tries=30):
    """Says for how long the damage was served, once it could be noticed."""
    name, partition = f"{'forged' if is_forged else 'plain'} {how}", f"/v1/tables/damaged/rows/{os.urandom(4).hex()}"
    row, right, wrong = f"{partition}/s", f"right value {os.urandom(8).hex()}", f"wrong value {os.urandom(8).hex()}"

    def showing(value):
        return {node for node in cluster.nodes if any(value in str(cluster.http("GET", path, node=node)) for path in (row, partition))}

    def is_right_on(node):
        (got, found), (scanned, page) = (cluster.http("GET", path, node=node) for path in (row, partition))
        return got == scanned == 200 and [it["columns"].get("v") for it in (found, *page["rows"])] == [right, right]

    def is_everywhere():
        return all(map(is_right_on, cluster.nodes))

    def is_served(may_show, when=""):
        if (nodes := showing(wrong)) - may_show:
            fail(f"{name}: {victim} was damaged, and {nodes} served the wrong value {when}")
        return nodes

    cluster.ok("PUT", row, {"v": right})
    if how == "flushed":
        time.sleep(1)
        written = cluster.shard()["committed"]
        need(wait_for(lambda: cluster.shard()["trimmed"] > written, 90), "the row is not flushed")
    need(wait_for(is_everywhere, 10), "the row is not everywhere")
    leader, _, others = cluster.roles()
    victim = leader if how == "leader" else others[0]
    may_show = {victim} if is_forged else set()
    need(how != "young" or not cluster.shard()["trimmed"], "the log is trimmed already")
    need(corrupt(victim, right.encode(), wrong.encode(), is_forged), "the value is not in memory")
    if is_forged:
        need(wait_for(lambda: is_served(may_show), 10), f"{name}: the replica does not show the damage")
    if how == "snapshot":  # Before any read can tell the victim of a plain change.
        others[1].stop()
        known = len(log_of(others[1]))
        others[1].wipe()
        others[1].start()
        if not wait_for(lambda: not cluster.unhealthy(others[1]), 60):
            fail(f"{name}: the emptied {others[1]} is not healthy within a minute")
        is_served(may_show)

    if how in ("verify", "snapshot"):
        cluster.http("POST", "/v1/verify", node=others[1], timeout=30)
    elif how not in ("buffered", "flushed"):
        cluster.ok("PATCH", row, {"other": 1}, node=others[1])
    began = time.monotonic()
    if not wait_for(lambda: not is_served(may_show), SECONDS_MAX, pause=0.05):
        fail(f"{name}: {SECONDS_MAX} s after the damage was touched, it is still served")
    seconds = time.monotonic() - began
    # At first without `ailments`, whose /v1/verify would find the damage.
    wait_for(lambda: is_served(set(), "later"), 3, pause=0.05)
    if not wait_for(lambda: not is_served(set(), "later") and is_everywhere() and not cluster.ailments(), 57):
        fail(f"{name}: {victim} is not mended within a minute: {cluster.ailments()}. The log is trimmed to {cluster.shard()['trimmed']}")
    say(f"{name}: {victim} showed no damage after {seconds:.1f} s, and was mended within {time.monotonic() - began:.1f} s")
    if is_forged and how == "snapshot" and f"bytes from {victim}" not in log_of(others[1])[known:]:
        need(tries > 1, "the damaged replica is never the donor")
        return max(seconds, strike(cluster, is_forged, how, tries - 1))
    return seconds


def run(rounds):
    cluster = Cluster(shards=1)
    for table in ("t", "damaged"):
        cluster.ok("PUT", f"/v1/tables/{table}")
    load, judged = Load(cluster, pause=0.02), JudgedLoad(cluster)
    need(is_young or wait_for(lambda: cluster.shard()["trimmed"], 60), "the log is not trimmed")
    times = [strike(cluster, *it) for it in rounds]
    if problems := [it for it in (load.lost(), judged.problem(), *(f"{node} panicked" for node in cluster.nodes if "panicked" in log_of(node))) if it]:
        fail("; ".join(problems))
    say(judged.reads, "reads were judged beside it")
    cluster.shut_down()
    return times


is_young, touched = sys.argv[1:] == ["young"], ["follower", "leader", "verify", "snapshot"]
if is_young:
    times = run([(True, "young")]) + run([(False, "young")])
else:
    times = run([(False, how) for how in ["buffered", "flushed", *touched]] + [(True, how) for how in touched])
verdict([], f"in {len(times)} rounds no plain change was served, nor a forged one for over {max(times):.1f} s, and each was mended")
