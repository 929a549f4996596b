#!/usr/bin/env -S python3 -B
"""A Python service starts its worker threads and lets its main thread end, as many do. It knows its node by a host name.
Once anybody's certificate is on its `ca.crl`, it can make no connection at all: the tunnel resolves names in asyncio's thread pool,
which Python shuts down when the main thread ends. A write from an `atexit` handler fails too, since the tunnel is closed first.

A client must go on with nodes that are not revoked. With CONTROL=1 nobody is revoked. It needs the Python client: see lib/serving_clients.py.
"""
import shutil
import time

from lib import Cluster, verdict
from lib.log_faults import CONTROL, host_of
from lib.script import private_mounts, sh
from lib.serving_clients import run_with_python_client

PROGRAM = """
import atexit, sys, threading, time
import stratum

def write():
    time.sleep(0.5)
    try:
        table.put("p", "s", {"v": 1})
    except Exception as error:
        print(repr(error)[:150])

if sys.argv[3] == "atexit":
    atexit.register(write)
table = stratum.Client(sys.argv[1], tls=stratum.Tls.in_folder(sys.argv[2], "root"), timeout=18).table("t")
if sys.argv[3] == "thread":
    threading.Thread(target=write).start()
"""

private_mounts()
cluster = Cluster(nodes=1, tls=True)
node, certs = cluster.nodes[0], f"{cluster.dir}/certs"
with open(f"{cluster.root}/hosts", "w") as hosts:
    print(f"127.0.0.1 localhost\n{host_of(node)} n1.test", file=hosts)
sh("mount", "--bind", hosts.name, "/etc/hosts")
cluster.must("certs", "node", "n1", host_of(node), "n1.test", "--certs", certs)
cluster.ok("PUT", "/v1/tables/t")
cluster.add_client("another")
time.sleep(2)
folder = shutil.copytree(certs, f"{cluster.root}/client-certs")
if not CONTROL:
    cluster.must("certs", "revoke", f"{folder}/another.pem", "--certs", folder)
address = node.entry["table"].replace(host_of(node), "n1.test")
said = {how: run_with_python_client(cluster, PROGRAM, address, folder, how) for how in ("thread", "atexit")}
verdict([error and f"a write from its {how} raised {error}" for how, error in said.items()], "both wrote")
