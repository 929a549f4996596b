#!/usr/bin/env -S python3 -B
"""The cluster's authority is an intermediate of the company's, and `ca.pem` holds only that. Nodes, commands and the Python client work.
Then somebody else's certificate is revoked. The Python client turns to its tunnel, which wants a self-signed root, and refuses every node.

A client must go on with nodes that are not revoked. With CONTROL=1 no list comes. It needs the Python client: see lib/serving_clients.py.
"""
import shutil

from lib import Cluster, need, verdict, wait_for
from lib.serving_clients import run_with_python_client

ISSUE = """
import datetime, ipaddress, os, pathlib, sys
from cryptography import x509
from cryptography.hazmat.primitives import hashes, serialization as form
from cryptography.hazmat.primitives.asymmetric import ec

os.chdir(sys.argv[1])
life, PEM = [datetime.datetime.now() + datetime.timedelta(days) for days in (-2, 100)], form.Encoding.PEM

def issue(file, subject, issuer=None, is_authority=False):
    name, key = x509.Name.from_rfc4514_string(subject), ec.generate_private_key(ec.SECP256R1())
    signer, signing_key = issuer or (name, key)
    made = (x509.CertificateBuilder(signer, name, key.public_key(), x509.random_serial_number(), *life)
            .add_extension(x509.BasicConstraints(is_authority, None), True)
            .add_extension(x509.SubjectAlternativeName([x509.IPAddress(ipaddress.ip_address(sys.argv[2]))]), False))
    pathlib.Path(f"{file}.pem").write_bytes(made.sign(signing_key, hashes.SHA256()).public_bytes(PEM))
    pathlib.Path(f"{file}.key").write_bytes(key.private_bytes(PEM, form.PrivateFormat.PKCS8, form.NoEncryption()))
    return name, key

ca = issue("ca", "CN=intermediate", issue("company", "CN=company", None, True), True)
issue("root", "CN=root", ca)
issue("n1", "CN=n1,OU=stratum-node", ca)
revoked = x509.CertificateRevocationListBuilder(ca[0], *life).add_revoked_certificate(x509.RevokedCertificateBuilder(5, life[0]).build())
pathlib.Path("another.crl").write_bytes(revoked.sign(ca[1], hashes.SHA256()).public_bytes(PEM))
"""
CLIENT = """
import os, shutil, sys, time
import stratum

node, folder = sys.argv[1:]
table = stratum.Client(node, tls=stratum.Tls.in_folder(folder, "root"), timeout=10).table("t")
table.put("p", "s", {"v": 1})
if not os.environ.get("CONTROL"):
    shutil.copy(f"{folder}/another.crl", f"{folder}/ca.crl")
time.sleep(1.1)
try:
    table.get("p", "s")
except stratum.Error as error:
    print(repr(error))
"""

cluster = Cluster(nodes=1, tls=True)
cluster.ok("PUT", "/v1/tables/t")
cluster.kill(node := cluster.nodes[0])
run_with_python_client(cluster, ISSUE, f"{cluster.dir}/certs", node.entry["host"])
cluster.start(node)
folder = shutil.copytree(f"{cluster.dir}/certs", f"{cluster.root}/client-certs")
failure = run_with_python_client(cluster, CLIENT, node.entry["table"], folder)
need(wait_for(lambda: cluster.cli("table", "list", "--certs", folder)[0] == 0, 20), "the commands refuse the node too")
verdict([failure and f"the Python client refuses a node that is not revoked: {failure}"], "the client went on")
