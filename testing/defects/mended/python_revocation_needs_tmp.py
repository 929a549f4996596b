#!/usr/bin/env -S python3 -B
"""A Python service runs on a read-only file system, as hardened containers do. Somebody else's certificate is revoked, and the list
reaches its folder. From then on every call raises a bare FileNotFoundError, since the tunnel has no temporary folder. So does a new client.

A client must go on with nodes that are not revoked. With CONTROL=1 no list comes. It takes root, and the Python client: see lib/serving_clients.py.
"""
import os
import shutil
import subprocess

from lib import Cluster, need, verdict
from lib.log_faults import CONTROL

PROGRAM = """
import sys, time
import stratum

table = stratum.Client(sys.argv[1], tls=stratum.Tls.in_folder(sys.argv[2], "root")).table("t")
table.put("p", "s", {"v": 1})
print("ready", flush=True)
input()
for _ in range(3):
    time.sleep(1.1)
    try:
        table.get("p", "s")
    except Exception as error:
        print(repr(error))
"""
READ_ONLY = 'for d in /tmp /var/tmp /usr; do mount --bind $d $d && mount -o remount,bind,ro $d || exit; done; cd /usr; unset TMPDIR; exec "$@"'

cluster = Cluster(nodes=1, tls=True)
cluster.ok("PUT", "/v1/tables/t")
cluster.add_client("another")
folder = shutil.copytree(f"{cluster.dir}/certs", f"{cluster.root}/client-certs")
python = os.path.abspath(os.environ.get("STRATUM_PYTHON", "target/tools/python-client/bin/python"))
client = subprocess.Popen(["unshare", "--mount", "sh", "-c", READ_ONLY, "-", python, "-c", PROGRAM, cluster.nodes[0].entry["table"], folder],
                          stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True)
cluster.children.append(client)
need(client.stdout.readline() == "ready\n", "the client does not work to begin with")
if not CONTROL:
    cluster.must("certs", "revoke", f"{folder}/another.pem", "--certs", folder)
failures = client.communicate("\n", timeout=60)[0].splitlines()
verdict([failures and f"{len(failures)} of 3 calls raised {failures[-1]}"], "the client went on")
