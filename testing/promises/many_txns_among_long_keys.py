#!/usr/bin/env -S python3 -B
"""G18, G20: one client writes 0.2 GB of the longest etcd keys, in threes that differ only in their last byte. Then it sends 260 Txns of 60 ranges at once.

The stores' indexes for such keys do not fit in the cache, so each range reads a part of them, which no meter counts. A bystander must
not wait for over 2 s. The node has little memory, to keep this small. With CONTROL=1 the keys differ early.
"""
import os
import time

from common import Cluster, need, wait_for
from lib import must_withstand
from lib.wire import TXN, field, nested, op_put, op_range, txn

KEY_BYTES, TXNS, THREES_A_TXN = 4095, 195, 42
TXNS_OF_RANGES, RANGES = 260, 60
REVISION = 4


def long_key(start, end):
    """Zeros take twice their size in the keys of past versions."""
    return (start + end).ljust(KEY_BYTES + 1, "\0") if "CONTROL" in os.environ else start.ljust(KEY_BYTES, "\0") + end


def short_key():
    return "a" + os.urandom(8).hex()


def some_ranges():
    ranges = [op_range(field(1, short_key()) + field(REVISION, 2)) for _ in range(RANGES)]
    return txn(nested([op_put("a"), *ranges]))


def send_ranges():
    answered = etcd.discard([etcd.send(TXN, some_ranges()) for _ in range(TXNS_OF_RANGES)])
    return f"{answered} of {TXNS_OF_RANGES} answered"


cluster = Cluster(nodes=1, tune={"store_memory_mib": 64})
etcd = cluster.etcd()
for _ in range(TXNS):
    starts = [short_key() for _ in range(THREES_A_TXN)]
    puts = txn(op_put(long_key(start, end)) for start in starts for end in "abc")
    for _ in range(2):
        need(wait_for(lambda: etcd.call(TXN, puts) is not None, 30), "the puts are refused")
time.sleep(8)  # For the store to merge its files.
must_withstand(cluster, send_ranges)
