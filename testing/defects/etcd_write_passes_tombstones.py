#!/usr/bin/env -S python3 -B
"""An etcd client makes and deletes keys by the hundred thousand, and then sends one small Txn that counts the keys of that range and puts one.

Every replica passes each deleted key in apply, which no meter can count, and all three databases of the shard wait meanwhile. With 4 million
keys that took seconds. Here the Txn must take no more than 250 ms, or ten times what it takes over a range that never had a key.
CONTROL=1 has it range over none of the deleted keys.
"""
import os
import time
from concurrent.futures import ThreadPoolExecutor

from lib import Cluster, need, say, verdict, wait_for
from lib.wire import TXN, field

WRITERS, TXNS_A_ROUND, SECONDS = 4, 2000, 120

cluster = Cluster(nodes=1)


def ranging(operation, prefix):
    return field(2, field(operation, field(1, prefix + "/") + field(2, prefix + "0")))


def put(key):
    return field(2, field(2, field(1, key)))


def churn(numbers):
    etcd = cluster.etcd()
    for number in numbers:
        for txn in b"".join(put(f"old/{number}/{k}") for k in range(125)), ranging(3, f"old/{number}"):
            need(wait_for(lambda: etcd.call(TXN, txn) is not None, 30), "an ordinary Txn was not taken")


def time_write_over(prefix):
    etcd, began = cluster.etcd(), time.monotonic()
    etcd.call(TXN, ranging(1, prefix) + put("new"))
    return time.monotonic() - began


deadline, made, is_held_up = time.monotonic() + SECONDS, 0, False
while not is_held_up and time.monotonic() < deadline:
    with ThreadPoolExecutor(WRITERS) as pool:
        list(pool.map(churn, [range(made + k, made + TXNS_A_ROUND, WRITERS) for k in range(WRITERS)]))
    made += TXNS_A_ROUND
    usual, took = time_write_over("none"), time_write_over("other" if os.environ.get("CONTROL") else "old")
    say(f"after {made * 125} deleted keys it took {took:.2f} s, and {usual:.2f} s elsewhere")
    is_held_up = took > max(0.25, 10 * usual)
verdict([is_held_up and f"one small write held the shard for {took:.2f} s, after {made * 125} keys had been deleted"],
        f"{made * 125} deleted keys held up no write")
