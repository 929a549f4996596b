#!/usr/bin/env -S python3 -B
"""A machine freezes while it carries out `layer enable lease`. When it wakes it switches leases on, though `layer disable` has succeeded since.

Its process stops, and its packets are lost. The operator interrupts the command, and disables leases at another node, since this site's
machines freeze. With CONTROL=1 the frozen node gets no command.
"""
import signal
import time

from lib import STRATUM, Cluster, need, sh, verdict
from lib.log_faults import CONTROL, drop, host_of, private_network
from lib.ops_cluster import at

private_network()
cluster = Cluster(nodes=5, shards=1)
asked, other = cluster.roles()[2][:2]
asked.send(signal.SIGSTOP)
if not CONTROL:
    command = cluster.spawn(STRATUM, "layer", "enable", "lease", *at(asked), output="layer.log")
time.sleep(1)
drop(f"ip daddr {host_of(asked)}")
if not CONTROL:
    command.terminate()
cluster.must("layer", "disable", "lease", *at(other))
time.sleep(7)
need("lease" in cluster.status(other)["shards"][0]["layers_off"], "leases are not off")
sh("nft", "flush chain ip faults input")
asked.send(signal.SIGCONT)
time.sleep(6)
verdict(["lease" not in cluster.shard()["layers_off"] and "leases are on again, after `layer disable lease` had succeeded"], "leases stay off")
