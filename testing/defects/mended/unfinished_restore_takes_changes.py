#!/usr/bin/env -S python3 -B
"""While a restore is unfinished, the operator grants a right, drops an instance and sets a quota, and a client writes a key.

Each must be refused. The grant hid the client's saved rights, the drop kept the restore from ever ending, the quota was overwritten, and the key is lost
if the restore is given up. Once the restore has returned, every node must take clients at once.
"""
from lib import need, verdict, wait_for
from lib.instance_backups import put
from lib.unfinished_restore import cut_restore


def takes_a_key(node):
    try:
        return put(cluster.etcd(node), "k")
    except ConnectionError:
        return False


cluster, restore = cut_restore()
cluster.start(*cluster.nodes)
need(wait_for(lambda: any(len(it["replicas"]) == 5 and not it["down"] for it in (cluster.status() or {}).get("shards", [])), 60), "s1 is down")
problems = [any(map(takes_a_key, cluster.nodes)) and "a write was acknowledged"]
for command in ("access grant app read namespace", "instance drop staging --yes", "quota set client 127.0.0.9 --rate 10"):
    code, said = cluster.cli(*command.split())
    problems.append((code == 0 or "restore has not ended" not in said) and f"`{command}` says: {said}")
code, said = cluster.cli(*restore)
verdict([*problems, code != 0 and f"the restore cannot end: {said}", not all(map(takes_a_key, cluster.nodes)) and "a node takes no client",
         'app write table "t"' not in cluster.must("access", "list") and "a saved right is gone"], "all were refused, and the restore ended")
