#!/usr/bin/env -S python3 -B
"""An etcd lease with 20,000 keys is revoked. Another client counts them meanwhile, with linearizable reads.

In etcd all go at once. Every count must be all or none, and none once the lease is said to have ended.
With CONTROL=1 it has 1,000, which is one step.
"""
import os

from lib import Cluster, need, verdict, wire
from lib.compat_clients import REVOKE, TIME_TO_LIVE, Etcd, first
from lib.onlooker import seen_while

COUNT = 1000 if os.environ.get("CONTROL") else 20_000
ENDED = 2**64 - 1

cluster = Cluster(shards=1)
here, there = cluster.nodes[:2]
owner, etcd = (Etcd(cluster._address(node, "etcd")) for node in (here, there))
lease = need(owner.grant(600), "no lease")
owner.put_many([f"service/{k:05}" for k in range(COUNT)], lease=lease)
keys = seen_while(lambda: owner.call(REVOKE, wire.field(1, lease)),
                  lambda: (first(etcd.call(TIME_TO_LIVE, wire.field(1, lease)) or b"", 3) == ENDED, etcd.count("service/")))
some_keys = sorted({count for _, count in keys if count and count < COUNT})
outlived = max((count or 0 for has_ended, count in keys if has_ended), default=0)

verdict([some_keys and f"a reader counted {some_keys[:4]} of the lease's {COUNT} keys",
         outlived and f"it found {outlived} of them after it was told that the lease had ended"], "every count was all or none")
