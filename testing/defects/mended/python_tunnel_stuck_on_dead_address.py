#!/usr/bin/env -S python3 -B
"""A Python client knows its cluster by one name, which has the addresses of all three nodes. The machine of the first is off, so it drops packets.
Once anybody's certificate is on its `ca.crl`, the client cannot connect: its tunnel waits for that address for two minutes, and tries no other meanwhile.

A client must go on while a minority is down. With CONTROL=1 nobody is revoked. It takes root, and the Python client: see lib/serving_clients.py.
"""
import shutil
import socket
import time

from lib import Cluster, verdict
from lib.log_faults import CONTROL, drop, host_of, private_network
from lib.script import private_mounts, sh
from lib.serving_clients import run_with_python_client

PROGRAM = """
import sys
import stratum

try:
    stratum.Client(sys.argv[1], tls=stratum.Tls.in_folder(sys.argv[2], "root"), timeout=40).table("t").put("p", "s", {"v": 1})
except stratum.Error as error:
    print(repr(error)[:200])
"""

private_network()
private_mounts()
cluster = Cluster(nodes=3, tls=True)
certs = f"{cluster.dir}/certs"
with open(f"{cluster.root}/hosts", "w") as hosts:
    for node in cluster.nodes:
        print(host_of(node), "all.test", file=hosts)
        cluster.must("certs", "node", node.id, host_of(node), "all.test", "--certs", certs)
sh("mount", "--bind", hosts.name, "/etc/hosts")
cluster.ok("PUT", "/v1/tables/t")
cluster.add_client("another")
folder = shutil.copytree(certs, f"{cluster.root}/client-certs")
if not CONTROL:
    cluster.must("certs", "revoke", f"{folder}/another.pem", "--certs", folder)
dead = next(node for node in cluster.nodes if host_of(node) == socket.getaddrinfo("all.test", 1)[0][4][0])
cluster.kill(dead)
drop(f"ip daddr {host_of(dead)}")
time.sleep(3)
error = run_with_python_client(cluster, PROGRAM, dead.entry["table"].replace(host_of(dead), "all.test"), folder)
verdict([error and f"two of three nodes serve, and a write of 40 s raised {error}"], "the client wrote")
