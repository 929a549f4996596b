#!/usr/bin/env -S python3 -B
"""The Python client trusts a node whose certificate has been revoked.

A client's folder has `ca.crl`, on which the node's certificate is. The node goes on with that key, as its thief would. The commands
refuse it. The Python client, given the same folder, never reads the list, and sends it a row.

docs/security.md answers a stolen key with `stratum certs revoke`, and a revoked certificate cannot "read or change traffic". The
client must refuse the node, also if the list comes while it is connected. With only another certificate on the list it must work.
It needs the Python client: see lib/serving_clients.py.
"""
import shutil

from lib import Cluster, need, verdict
from lib.serving_clients import run_with_python_client

PROGRAM = """
import shutil, sys, time
import stratum

node, folder = sys.argv[1:]

def connect():
    return stratum.Client(node, tls=stratum.Tls.in_folder(folder, "root"), timeout=20).table("t")

def write(table):
    try:
        table().within(1).put("p", "s", {"secret": 1})
        print("written")
    except stratum.Error as error:
        print(repr(error))

earlier = [connect()]
shutil.copy(f"{folder}/another.crl", f"{folder}/ca.crl")
earlier.append(connect())
for table in earlier:
    table.put("large", "s", {"v": bytes(900_000)})
    assert table.get("large", "s")["v"] == bytes(900_000)
shutil.copy(f"{folder}/n1.crl", f"{folder}/ca.crl")
time.sleep(1.1)
for table in connect, earlier.pop, earlier.pop:
    write(table)
open(f"{folder}/ca.crl", "w").close()
write(connect)
"""

cluster = Cluster(nodes=1, tls=True)
cluster.ok("PUT", "/v1/tables/t")
cluster.add_client("another")
folder = shutil.copytree(f"{cluster.dir}/certs", f"{cluster.root}/client-certs")
for name in "another", "n1":
    cluster.must("certs", "revoke", f"{folder}/{name}.pem", "--certs", folder)
    shutil.copy(f"{folder}/ca.crl", f"{folder}/{name}.crl")
need(cluster.cli("table", "list", "--certs", folder, "--timeout", 2)[0] != 0, "the commands do not go by the list")
shutil.move(f"{folder}/ca.crl", f"{folder}/n1.crl")
outcomes = run_with_python_client(cluster, PROGRAM, cluster.nodes[0].entry["table"], folder).splitlines()
verdict([cluster.http("GET", "/v1/tables/t/rows/p/s")[0] != 404
         and f"the Python client sent a row to a node whose certificate is on its own ca.crl: {outcomes}"],
        f"the Python client: {outcomes}")
