#!/usr/bin/env -S python3 -B
"""Three nodes are 0.8 s of round trip apart, as in `login_over_slow_links`. All are up. Writes and logins go on, but every read
is refused at every node, for as long as the links stay slow.

With CONTROL=1 the round trip is 0.6 s.
"""
import time

from lib import Cluster, need, verdict, wait_for
from lib.log_faults import CONTROL, private_network
from lib.slow_links import slow_peer_port

private_network()
cluster, delay = Cluster(nodes=3, shards=1), 0
cluster.ok("PUT", "/v1/tables/t")
for node in cluster.nodes:
    slow_peer_port(node, lambda _: delay)
cluster.kill(*cluster.nodes)
cluster.start(*cluster.nodes)
need(wait_for(lambda: not cluster.unhealthy(), 30), "health does not return")
ROW = "/v1/tables/t/rows/p/s"
for node in cluster.nodes:
    cluster.ok("PUT", ROW, {}, node=node)
delay = 0.3 if CONTROL else 0.4
time.sleep(8)
puts, gets = [], []
for node in cluster.nodes * 2:
    puts.append(cluster.http("PUT", ROW, {}, node=node)[0])
    gets.append(cluster.http("GET", ROW, node=node)[0])
need(200 in puts, "no write went through")
verdict([gets.count(200) < 3 and f"{gets.count(200)} of 6 reads were answered, while {puts.count(200)} of 6 writes were taken"], "reads go on")
