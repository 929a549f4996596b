#!/usr/bin/env -S python3 -B
"""A Python service's certificate is renewed as docs/security.md says: `stratum certs client` again, and the two files are replaced.
Later the old one is revoked at the nodes, or just as well expires. The running client never reads the new files, so from then on every
call fails until its process is restarted. The Go client goes on.

Certificates renew live (S8). With CONTROL=1 the program makes a new client after the renewal. It needs the Python client: see lib/serving_clients.py.
"""
import os
import shutil
import subprocess
import time

from lib import Cluster, need, verdict

PROGRAM = """
import os, sys
import stratum

def connect():
    return stratum.Client(sys.argv[2:], tls=stratum.Tls.in_folder(sys.argv[1], "app"), timeout=18).table("t")

table = connect()
table.put("p", "s", {"v": 1})
print("ready", flush=True)
input()
table = connect() if os.environ.get("CONTROL") else table
for _ in range(3):
    try:
        table.get("p", "s")
    except stratum.Error as error:
        print(repr(error)[:250])
"""

cluster = Cluster(nodes=3, tls=True)
certs = f"{cluster.dir}/certs"
cluster.ok("PUT", "/v1/tables/t")
cluster.add_client("app")
cluster.must("access", "grant", "app", "write", "table", "t")
cluster.must("access", "grant", "app", "read", "table", "t")
folder = shutil.copytree(certs, f"{cluster.root}/client-certs")
python = os.environ.get("STRATUM_PYTHON", "target/tools/python-client/bin/python")
client = subprocess.Popen([python, "-c", PROGRAM, folder, *(it.entry["table"] for it in cluster.nodes)],
                          stdin=subprocess.PIPE, stdout=subprocess.PIPE, stderr=subprocess.DEVNULL, text=True)
cluster.children.append(client)
need(client.stdout.readline() == "ready\n", "the client does not work to begin with")
old = shutil.copy(f"{certs}/app.pem", f"{cluster.root}/old.pem")
cluster.must("certs", "client", "app", "--certs", certs)
for name in "app.pem", "app.key":
    shutil.copy(f"{certs}/{name}", folder)
time.sleep(5)
cluster.must("certs", "revoke", old, "--certs", certs)
time.sleep(3)
failures = client.communicate("\n", timeout=60)[0].splitlines()
verdict([failures and f"with a good certificate in its folder, {len(failures)} of 3 calls raised {failures[-1]}"], "the client went on")
