#!/usr/bin/env -S python3 -B
"""The intermediate that issued a client's certificate expires. The node refuses new connections, and goes on serving the open one.

docs/security.md: an open connection whose certificate has expired or lost its authority carries nothing more (S1).
With CONTROL=1 it is the client's own certificate that expires.
"""
import os
import shutil
import subprocess
import time
from pathlib import Path

from lib import Cluster, need, sh, verdict
from lib.log_faults import CONTROL

cluster = Cluster(nodes=1, shards=1, tls=True)
address, at = cluster.nodes[0].entry["table"], f"{cluster.dir}/certs"
cluster.ok("PUT", "/v1/tables/t")
folder = shutil.copytree(at, f"{cluster.root}/client-certs")
Path(at, "index").touch()
Path(at, "config").write_text(f"[ca]\ndefault_ca=own\n[own]\ndatabase={at}/index\nnew_certs_dir={at}\nrand_serial=yes\ndefault_md=sha256\n"
                              "policy=any\n[any]\norganizationalUnitName=optional\ncommonName=supplied\n")
AUTHORITY = "basicConstraints=critical,CA:TRUE\n"
NODE = f"extendedKeyUsage=serverAuth,clientAuth\nsubjectAltName=IP:{address.split(':')[0]}\n"


def as_authority(name, *args):
    sh("openssl", "ca", "-batch", "-config", f"{at}/config", "-cert", f"{at}/{name}.pem", "-keyfile", f"{at}/{name}.key", *args)


def issue(name, subject, by, extensions, seconds=86400):
    Path(at, "extensions").write_text(extensions)
    sh("openssl", "req", "-new", "-newkey", "rsa:2048", "-nodes", "-subj", subject, "-keyout", f"{at}/{name}.key", "-out", f"{at}/request")
    as_authority(by, "-notext", "-in", f"{at}/request", "-out", f"{at}/{name}.pem", "-extfile", f"{at}/extensions",
                 "-enddate", time.strftime("%y%m%d%H%M%SZ", time.gmtime(time.time() + seconds)))


def join(file, *names):
    Path(file).write_text("".join(Path(at, f"{name}.pem").read_text() for name in names))


def start(*argv):
    """Returns a function that has the program write a row, and gives the error, if any."""
    client = subprocess.Popen([*argv, address, folder], stdin=subprocess.PIPE, stdout=subprocess.PIPE, stderr=subprocess.DEVNULL, text=True)
    cluster.children.append(client)

    def error_of_write():
        print(file=client.stdin, flush=True)
        return need(client.stdout.readline(), "the program ended").strip().removeprefix("<nil>")
    return error_of_write


PROGRAM = """
import sys, stratum
table = stratum.Client(sys.argv[1:2], tls=stratum.Tls.in_folder(sys.argv[2], "root"), timeout=5).table("t")
for _ in sys.stdin:
    try:
        table.put("p", "s", {"v": 1})
        print(flush=True)
    except stratum.Error as error:
        print(repr(error), flush=True)
"""
PYTHON = os.environ.get("STRATUM_PYTHON", "target/tools/python-client/bin/python"), "-c", PROGRAM
issue("a", "/CN=a", "ca", AUTHORITY, seconds=86400 if CONTROL else 10)
issue("own", "/CN=root", "a", "extendedKeyUsage=clientAuth", seconds=10 if CONTROL else 86400)
join(f"{folder}/root.pem", "own", "a")
shutil.copy(f"{at}/own.key", f"{folder}/root.key")
error_of_write = start(*PYTHON)
need(not error_of_write(), "the client does not work to begin with")
time.sleep(14)
need(start(*PYTHON)(), "a new connection is served")
verdict([not error_of_write() and "the node took a write after the chain had expired"], "the connection was ended")
