#!/usr/bin/env -S python3 -B
"""The etcd store has used up its quota of space. A client goes on writing, by Txns whose put is within an inner Txn.

Such a Txn must be metered as a write, and one with an inner deletion as a delete.
docs/usage.md says that space holds to within a fifth, and that deletes
are never refused. With CONTROL=1 the operations are not nested.
"""
import os
import time

from lib import Cluster, need, say, verdict, wait_for
from lib.compat_clients import Etcd, put_request
from lib.wire import TXN, field, op_delete, txn

QUOTA, VALUE = 1 << 20, "v" * 20_000
cluster = Cluster(nodes=3, shards=1)
etcd = Etcd(cluster._address(None, "etcd"))


def is_taken(operation):
    return etcd.call(TXN, txn([operation if os.environ.get("CONTROL") else field(4, txn([operation]))])) is not None


need(wait_for(lambda: etcd.put("large", "v" * QUOTA), 20), "an ordinary put is refused")
cluster.must("quota", "set", "kv", "--space", "1MiB")
need(wait_for(lambda: "(counting)" not in cluster.must("quota", "list") and etcd.put("small") is None, 60, pause=3), "the store is not full")
taken = sum(is_taken(field(2, put_request(f"k{k}", VALUE))) for k in range(500))
need(etcd.count("k") == taken, "not every acknowledged key is there")

cluster.must("quota", "set", "kv", "--rate", "1")
time.sleep(3)
say(cluster.must("quota", "list"))
refused = sum(not is_taken(op_delete(field(1, f"k{k}"))) for k in range(20))
verdict([taken and f"a full store took {taken} puts, which are {taken * len(VALUE) / QUOTA:.1f} times its quota",
         refused and f"{refused} of 20 deletions were refused"], "every put was refused, and no deletion")
