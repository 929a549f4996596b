#!/usr/bin/env -S python3 -B
"""`access remove` leaves a user's password and roles in place, and says that the change is saved.

One of six nodes is dead during the upgrade from OLD (a142a9c6), and is drained. `alice` then gets the role root. The drained
machine boots again with its old program, and from then on no user can be changed. The operator removes alice while another node is down.
Deleting her user is refused, but that error is hidden behind "saved, but not confirmed". The operator does as it says: brings the node
back, and runs `access confirm alice`. That succeeds, and prints "alice has no rights". She still administers the cluster.

docs/security.md: `access remove` shuts a client out, and if it names unconfirmed nodes, "the change is saved all the same". Alice must
be out, or the command must not say that it is saved. With CONTROL=1 the drained machine stays off.
"""
import os
import signal
import time

from lib import STRATUM, Cluster, need, say, verdict, wait_for
from lib import cluster as clusters
from lib.security_logins import CONTROL, Etcd, add_user, enable_auth, must_gateway

clusters.STRATUM = os.path.abspath(need(os.environ.get("OLD"), "set OLD to the program of a142a9c6"))
cluster = Cluster(nodes=6, shards=1, tls=True, tune={"replace_after": "5s"})
clusters.STRATUM = STRATUM
*others, late = cluster.nodes
cluster.kill(late)
for node in others:
    node.stop(signal.SIGTERM)
    node.entry["argv"][0] = STRATUM
    node.start()
    need(wait_for(lambda: not cluster.unhealthy(node), 60), f"{node} did not come back")
cluster.must("node", "drain", late.id)

enable_auth(cluster, "root's own")
cluster.add_client("alice")
add_user(cluster, "alice", "alice's")
must_gateway(cluster, "auth/user/grant", {"user": "alice", "role": "root"})
if not CONTROL:
    late.start()
time.sleep(6)

others[-1].stop(signal.SIGTERM)
code, removal = cluster.cli("access", "remove", "alice")
say(removal)
others[-1].start()
need(wait_for(lambda: not cluster.unhealthy(*others), 60), f"{others[-1]} did not come back")
confirmed, confirmation = cluster.cli("access", "confirm", "alice")
say(confirmation)

is_said_to_be_out = (code == 0 or "are saved" in removal) and confirmed == 0
administers = cluster.http("POST", "/v1/access", {"client": "friend", "grant": [{"right": "admin", "on": "cluster"}]}, who="alice")[0] == 200
verdict([is_said_to_be_out and administers and f'after `access remove` and `access confirm`, which said "{confirmation}", '
                                               f"alice made another client an administrator",
         is_said_to_be_out and Etcd(cluster, "alice").log_in("alice", "alice's") and "her password still works"],
        "alice is out, or no command said so")
