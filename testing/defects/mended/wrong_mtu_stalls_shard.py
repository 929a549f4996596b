#!/usr/bin/env -S python3 -B
"""The sequencer loses the packets over 1,400 bytes that it sends to its peers, as with a wrong MTU. One row of 4 KB is then written.

Its pings still pass. The other four are healthy: they must take
writes again within 5 s. With CONTROL=1 it loses all its packets to them.
"""
import time

from lib import Cluster, need, unserved, verdict
from lib.log_faults import CONTROL, drop, host_of, private_network

STALL_MAX = 5

private_network()
cluster = Cluster(shards=1)
cluster.ok("PUT", "/v1/tables/bystander")
need(not unserved(cluster, 20), "the cluster takes no writes to begin with")
sequencer, _, _ = cluster.roles()
peers = ", ".join(host_of(node) for node in cluster.nodes if node != sequencer)

drop(f"ip saddr {host_of(sequencer)} ip daddr {{ {peers} }} {'' if CONTROL else 'meta length > 1400'}")
began = time.monotonic()
cluster.http("PUT", "/v1/tables/bystander/rows/large/s", {"v": "x" * 4000}, node=sequencer, timeout=1)
down, stall = unserved(cluster, 30), time.monotonic() - began
verdict([stall > STALL_MAX and f"no node took a write for {stall:.0f} s{' and more' * bool(down)}"],
        f"writes were taken again after {stall:.0f} s")
