#!/usr/bin/env -S python3 -B
"""O9: a restore brings back a grant on an instance only with that very instance.

After the moment, one instance is dropped and made again for another client, and one is made for the first time. Neither grant may come
back, since it would open a namesake's keys. A later grant on an instance that lived throughout must.
"""
import time

from common import SMALL, Cluster, verdict

old = Cluster(nodes=1, tls=True, tune=SMALL)
old.must("backup", "start", folder := f"{old.root}/backup", "--ship-every", "1s")
for line in ["create kv lasting --port 2379", "create kv remade --port 2380"]:
    old.must("instance", *line.split())
moment = old.must("backup", "wait")
time.sleep(2)
for line in ["drop remade --yes", "create kv remade --port 2381", "create kv later --port 2382"]:
    old.must("instance", *line.split())
for client, instance in [("alice", "lasting"), ("bob", "remade"), ("carol", "later")]:
    old.must("access", "grant", client, "read", "kv", instance)
old.must("backup", "wait")
old.shut_down()

new = Cluster(nodes=1, tls=True, second=True, command=("restore", folder, "--at", moment), tune=SMALL)
rights = [(client, grant["on"]) for client, grants in new.ok("GET", "/v1/access").items() for grant in grants]
verdict([rights != [("alice", "kv/lasting")] and f"the restored grants are {rights}"], "no grant passes to an instance's namesake")
