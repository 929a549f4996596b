#!/usr/bin/env -S python3 -B
"""A shard is lost before it has shipped a new unique index, or the drop of a table that its transactions held. The cluster is restored with
`--allow-behind`, so that shard is from before both changes.

It must take no two rows with one value, and no partition may stay held. With CONTROL=1 the shard ships all before it is lost.
"""
import itertools
import os
import time

from lib import Cluster, in_background, need, verdict, wait_out
from lib.backups import start_backup
from lib.instance_backups import SMALL

cluster = Cluster(nodes=10, shards=2, tune={**SMALL, "balance_after": "1h", "replace_after": "1h"})
cluster.must("shard", "move", "s1", "n1,n2,n3,n4,n5")
cluster.must("shard", "move", "s2", "n6,n7,n8,n9,n10")
for table in "users", "old":
    cluster.ok("PUT", f"/v1/tables/{table}?shards=2")
is_running = True


def keep_transacting(client):
    for _ in itertools.takewhile(lambda _: is_running, itertools.count()):
        places = [("users", f"c{client}"), *(("old", f"c{client}-{k}") for k in range(4))]
        parts = [{"table": table, "partition": it, "mutations": [{"sort": "", "add": {"v": 1}}]} for table, it in places]
        cluster.http("POST", "/v1/transactions", parts)


clients = [in_background(keep_transacting, client) for client in range(16)]
folder = start_backup(cluster, "--ship-every", "15s")
is_running = False
for client in clients:
    client.join()
cluster.must("table", "index", "users", "email", "--unique")
# Its shards stop shipping first, or the drop would take a restore point of its own.
away = f"{folder}-away"
if not os.environ.get("CONTROL"):
    os.rename(folder, away)
    open(folder, "w").close()
cluster.ok("DELETE", "/v1/tables/old", timeout=60)
if os.environ.get("CONTROL"):
    cluster.must("backup", "wait")
cluster.kill(*cluster.nodes[5:])
if not os.environ.get("CONTROL"):
    os.remove(folder)
    os.rename(away, folder)
cluster.must("ns", "set", "/later", "x")
time.sleep(35)
cluster.shut_down()

restored = Cluster(nodes=1, second=True, tune=SMALL, command=("restore", folder, "--allow-behind"))
twins = [k for k in range(40) if restored.http("PUT", f"/v1/tables/users/rows/twin{k}/", {"email": "ada@example.org"})[0] == 200]
need(restored.must("ns", "get", "/later") == "x", "an earlier point was restored")
time.sleep(20)
held = wait_out(lambda: [it for it in restored.findings() if "transaction" in it or "held" in it], 30, 1)
verdict([len(twins) > 1 and f"{len(twins)} rows were given the same unique value", held and f"status says {held}"],
        "no duplicate was taken, and nothing stays held")
