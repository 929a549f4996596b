#!/usr/bin/env -S python3 -B
"""The root issued A, A issued B, and B the node's certificate. The client's ca.pem has all three, and A is revoked.
The Python client, even a new one, still writes to the node. Commands and the Go client refuse it.

docs/security.md: a revoked intermediate vouches for nobody, even if it is in ca.pem. With CONTROL=1 ca.pem has only the root.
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
# The same root, with no limit on the length of paths.
Path(at, "extensions").write_text(AUTHORITY)
sh("openssl", "x509", "-in", f"{at}/ca.pem", "-signkey", f"{at}/ca.key", "-extfile", f"{at}/extensions", "-out", f"{at}/top.pem")
issue("a", "/CN=a", "ca", AUTHORITY)
issue("b", "/CN=b", "a", AUTHORITY)
issue("n1", "/OU=stratum-node/CN=n1", "b", NODE)
join(f"{at}/n1.pem", "n1", "b", "a")
join(f"{folder}/ca.pem", "top", *([] if CONTROL else ["a", "b"]))
time.sleep(2.5)
need(not start(*PYTHON)(), "the client does not work to begin with")
as_authority("ca", "-revoke", f"{at}/a.pem")
as_authority("ca", "-gencrl", "-crldays", "1", "-out", f"{folder}/ca.crl")
need("Revoked" in cluster.cli("table", "list", "--certs", folder, "--timeout", 2)[1], "the commands do not go by the list")
error = start(*PYTHON)()
verdict([not error and "a new client wrote to a node below a revoked intermediate"], error)
