#!/usr/bin/env -S python3 -B
"""A node that only relays gets SIGTERM. An etcd client waits there for a Lock, and puts 100 keys a second on the same connection.

Like any gRPC client, it sends new calls elsewhere once it gets GOAWAY. But the waiting Lock holds that back for 500 ms. For 250 ms every put
is refused. Then the relay passes on no more, and a put hangs until the connection ends, with an unknown outcome.
At most a few may be refused, and none swallowed. With CONTROL=1 the client waits for no lock.
"""
import re
import signal
import time

from lib import Cluster, need, say, verdict, wait_for
from lib.compat_clients import LOCK, Etcd
from lib.log_faults import CONTROL
from lib.wire import field

REFUSALS_MAX = 3

cluster = Cluster(nodes=6, shards=1)
cluster.must("shard", "move", "s1", "n1,n2,n3,n4,n5")
relay = cluster.node("n6")


def connect():
    """For a moment after the move, the node may still have its replica."""
    try:
        etcd = Etcd(cluster._address(relay, "etcd"))
        return etcd.put("a") and re.search(r'kv_connections\S*via="gateway"\S* [1-9]', cluster.http("GET", "/metrics", node=relay)[1]) and etcd
    except OSError:
        return None


need(etcd := wait_for(connect, 30), "the node does not relay")
if not CONTROL:
    need(etcd.call(LOCK, field(1, "lock") + field(2, etcd.grant(60))), "no lock")
    etcd.send(LOCK, field(1, "lock") + field(2, etcd.grant(60)))
    etcd.flush()
    time.sleep(0.5)
relay.send(signal.SIGTERM)
began, refused = time.monotonic(), 0
is_swallowed = False
while not etcd.must_go and not is_swallowed:
    try:
        refused += not etcd.put("b")
    except OSError:
        is_swallowed = True
    time.sleep(0.01)
need(relay.has_ended(within=30), "the relay did not stop")
say(f"the relay ended after {time.monotonic() - began:.2f} s")
verdict([refused > REFUSALS_MAX and f"{refused} puts were refused before the client was told to go away",
         is_swallowed and "a put that was sent before any GOAWAY got no answer"], f"{refused} puts were refused")
