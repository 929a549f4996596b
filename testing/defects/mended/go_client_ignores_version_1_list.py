#!/usr/bin/env -S python3 -B
"""A node is revoked by a plain `openssl ca -gencrl`, which makes a list of version 1. A connected Go client silently goes on
writing to that node, and no new one can start. Nodes, commands and the Python client read the list.

docs/security.md: lists are of version 1 or 2, and the Go client refuses a revoked node (S16). With CONTROL=1 the list is of version 2.
"""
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


Path(cluster.root, "main.go").write_text("""package main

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
""")
GO = f"{cluster.root}/program"
sh("go", "build", "-C", "clients/go", "-o", GO, f"{cluster.root}/main.go")
error_of_write = start(GO)
need(not error_of_write(), "the client does not work to begin with")
as_authority("ca", "-revoke", f"{at}/n1.pem", *(["-crl_reason", "keyCompromise"] if CONTROL else []))
as_authority("ca", "-gencrl", "-crldays", "1", "-out", f"{folder}/ca.crl")
time.sleep(3)
need("Revoked" in cluster.cli("table", "list", "--certs", folder, "--timeout", 2)[1], "the commands do not go by the list")
verdict([not error_of_write() and "a connected client still wrote to the revoked node"], "the node was refused")
