"""A lone node whose certificates come from `openssl`, and programs that write to it."""
import contextlib
import os
import shutil
import socket
import ssl
import subprocess
import time
from pathlib import Path

from . import Cluster, in_background, need, sh

AUTHORITY = "basicConstraints=critical,CA:TRUE\n"
SERVER = "extendedKeyUsage=serverAuth,clientAuth\nsubjectAltName=IP:"
PYTHON_WRITER = """
import sys, stratum
table = stratum.Client(sys.argv[1:2], tls=stratum.Tls.in_folder(sys.argv[2], "root"), timeout=5).table("t")
for _ in sys.stdin:
    try:
        table.put("p", "s", {"v": 1})
        print(flush=True)
    except stratum.Error as error:
        print(repr(error), flush=True)
"""
GO_WRITER = """package main

import ("bufio"; "context"; "fmt"; "os"; "time"; "stratum.example/stratum")

func main() {
	tls, err := stratum.LoadTLS(os.Args[2], "root")
	if err != nil {
		fmt.Println(err)
		time.Sleep(time.Minute)
	}
	client, _ := stratum.New(stratum.Config{Nodes: os.Args[1:2], TLS: tls, Timeout: 5 * time.Second})
	for lines := bufio.NewScanner(os.Stdin); lines.Scan(); {
		_, err := client.Table("t").Add(context.Background(), "p", "s", "n", 1)
		fmt.Println(err)
	}
}
"""


class Site:
    """The node's files are in `at`, and the clients have their own in `folder`."""

    def __init__(self):
        self.cluster = Cluster(nodes=1, shards=1, tls=True)
        self.address, self.at = self.cluster.nodes[0].entry["table"], f"{self.cluster.dir}/certs"
        self.cluster.ok("PUT", "/v1/tables/t")
        self.folder = shutil.copytree(self.at, f"{self.cluster.root}/client-certs")
        at, self.host = self.at, self.address.split(":")[0]
        Path(at, "index").touch()
        Path(at, "config").write_text(f"[ca]\ndefault_ca=own\n[own]\ndatabase={at}/index\nnew_certs_dir={at}\nrand_serial=yes\n"
                                      "default_md=sha256\npolicy=any\n[any]\norganizationalUnitName=optional\ncommonName=supplied\n")
        # "top" is the same root, with no limit on the length of paths.
        Path(at, "extensions").write_text(AUTHORITY)
        sh("openssl", "x509", "-in", f"{at}/ca.pem", "-signkey", f"{at}/ca.key", "-extfile", f"{at}/extensions", "-out", f"{at}/top.pem")

    def _as_authority(self, name, *args):
        sh("openssl", "ca", "-batch", "-config", f"{self.at}/config", "-cert", f"{self.at}/{name}.pem", "-keyfile", f"{self.at}/{name}.key", *args)

    def issue(self, name, by, seconds=86400, subject=None, extensions=AUTHORITY):
        at = self.at
        Path(at, "extensions").write_text(extensions)
        sh("openssl", "req", "-new", "-newkey", "rsa:2048", "-nodes", "-subj", subject or f"/CN={name}",
           "-keyout", f"{at}/{name}.key", "-out", f"{at}/request")
        self._as_authority(by, "-notext", "-in", f"{at}/request", "-out", f"{at}/{name}.pem", "-extfile", f"{at}/extensions",
                           "-enddate", time.strftime("%y%m%d%H%M%SZ", time.gmtime(time.time() + seconds)))

    def renew_node(self, by, seconds=86400):
        self.issue("n1", by, seconds, "/OU=stratum-node/CN=n1", SERVER + self.host)

    def put_service_in_place_of_node(self):
        """Later programs dial it. Its certificate lacks only the nodes' unit. The list gets whatever it is sent."""
        self.issue("billing", "ca", extensions=SERVER + self.host)
        context, heard, listener = ssl.SSLContext(ssl.PROTOCOL_TLS_SERVER), [], socket.create_server((self.host, 0))
        context.load_cert_chain(f"{self.at}/billing.pem", f"{self.at}/billing.key")
        context.set_alpn_protocols(["h2"])
        self.address = "{}:{}".format(*listener.getsockname())

        def serve():
            while True:
                with contextlib.suppress(OSError), context.wrap_socket(listener.accept()[0], server_side=True) as caller:
                    heard.extend(caller.recv(100))
        in_background(serve)
        return heard

    def revoke(self, name):
        """Only the clients get the root's list."""
        self._as_authority("ca", "-revoke", f"{self.at}/{name}.pem")
        self._as_authority("ca", "-gencrl", "-crldays", "1", "-out", f"{self.folder}/ca.crl")

    def join(self, file, *names):
        Path(file).write_text("".join(Path(self.at, f"{name}.pem").read_text() for name in names))

    def python(self):
        return self._start(os.environ.get("STRATUM_PYTHON", "target/tools/python-client/bin/python"), "-c", PYTHON_WRITER)

    def build_go(self):
        Path(self.cluster.root, "main.go").write_text(GO_WRITER)
        sh("go", "build", "-C", "clients/go", "-o", f"{self.cluster.root}/program", f"{self.cluster.root}/main.go")

    def go(self):
        return self._start(f"{self.cluster.root}/program")

    def _start(self, *argv):
        """Returns a function that has the program write a row, and gives the error, if any."""
        client = subprocess.Popen([*argv, self.address, self.folder],
                                  stdin=subprocess.PIPE, stdout=subprocess.PIPE, stderr=subprocess.DEVNULL, text=True)
        self.cluster.children.append(client)

        def error_of_write():
            print(file=client.stdin, flush=True)
            return need(client.stdout.readline(), "the program ended").strip().removeprefix("<nil>")
        return error_of_write
