#!/usr/bin/env -S python3 -B
"""One client deletes a prefix of 100,000 keys, while another keeps writing the last of them. A third watches the prefix.

A large deletion is written into the history in steps, and a key that is changed meanwhile is written out of turn. So the events of the
deletion's revision come in an order that depends on later writes. etcd gives them by key, and kv.md lists no such difference.
They must come by key, each once. CONTROL=1 runs it on etcd.
"""
import threading
from itertools import pairwise

from lib import in_background, need, verdict
from lib.compat_clients import Etcd, first, prefix, servers
from lib.wire import WATCH, field, fields, framed

KEYS = [f"old/{k:06}" for k in range(100_000)]

cluster, addresses = servers("etcd", nodes=3, shards=1)
etcd, watcher, is_done = Etcd(addresses[0]), Etcd(addresses[-1]), threading.Event()
etcd.put_many(KEYS)
stream = watcher.open(WATCH)
watcher.write(stream, framed(field(1, prefix("old/"))))
need(watcher.read(stream), "no watch")


def keep_writing(writer):
    while not is_done.wait(0.001):
        writer.put(KEYS[-1])


writing = in_background(keep_writing, Etcd(addresses[0]))
_, revision = need(etcd.delete_prefix("old/"), "the deletion was refused")
heard = []
while not heard or heard[-1][1] <= revision:
    pairs = [first(event, 2) for event in fields(need(watcher.read(stream), "the watch ended")).get(11, [])]
    heard += [(first(pair, 1).decode(), first(pair, 3)) for pair in pairs]
is_done.set()
writing.join()
deleted = [key for key, at in heard if at == revision]
swaps = [f"{a} before {b}" for a, b in pairwise(deleted) if a > b]
verdict([sorted(deleted) != KEYS and f"{len(deleted)} deletions were told, of {len(KEYS)}", swaps and f"one deletion told of {swaps[0]}"],
        "each deletion was told once, by key")
