#!/usr/bin/env -S python3 -B
"""The authority is replaced as docs/security.md says: both go in everyone's `ca.pem`, and everyone is renewed from the new one.
A running Go client takes its own new certificate, but never the new `ca.pem`. Once its connections end, it can make no other.

Certificates renew live (S8). With CONTROL=1 the program makes a new client.
"""
import shutil
import subprocess
import time
from pathlib import Path

from lib import Cluster, need, sh, verdict
from lib.log_faults import CONTROL

PROGRAM = """package main

import ("bufio"; "context"; "fmt"; "os"; "time"; "stratum.example/stratum")

func main() {
	var client *stratum.Client
	for lines := bufio.NewScanner(os.Stdin); lines.Scan(); {
		if lines.Text() == "new" {
			tls, err := stratum.LoadTLS(os.Args[2], "root")
			if err != nil {
				fmt.Println(err)
				continue
			}
			client, _ = stratum.New(stratum.Config{Nodes: os.Args[1:2], TLS: tls, Timeout: 18 * time.Second})
		}
		_, err := client.Table("t").Add(context.Background(), "p", "s", "n", 1)
		fmt.Println(err)
	}
}
"""

cluster = Cluster(nodes=1, tls=True)
node, certs = cluster.nodes[0], f"{cluster.dir}/certs"
cluster.ok("PUT", "/v1/tables/t")
folder = shutil.copytree(certs, f"{cluster.root}/client-certs")
Path(cluster.root, "main.go").write_text(PROGRAM)
sh("go", "build", "-C", "clients/go", "-o", f"{cluster.root}/program", f"{cluster.root}/main.go")
client = subprocess.Popen([f"{cluster.root}/program", node.entry["table"], folder], stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True)
cluster.children.append(client)


def error_of_write(by):
    print(by, file=client.stdin, flush=True)
    return need(client.stdout.readline(), "the program ended").strip().removeprefix("<nil>")


need(not error_of_write("new"), "the client does not work to begin with")
new = f"{cluster.root}/new"
cluster.must("certs", "init", "--certs", new)
cluster.must("certs", "node", "n1", node.entry["table"].split(":")[0], "--certs", new)
both = Path(certs, "ca.pem").read_text() + Path(new, "ca.pem").read_text()
for place in certs, folder:
    Path(place, "ca.pem").write_text(both)
for names in ["n1.pem", "n1.key", "root.pem", "root.key"], ["ca.pem"]:
    time.sleep(3)
    need(not error_of_write("old"), "the client failed early")
    for name in names:
        for place in certs, folder:
            shutil.copy(f"{new}/{name}", place)
time.sleep(3)
cluster.must("table", "list")
errors = [error_of_write("new" if CONTROL else "old") for _ in range(3)]
verdict([errors[-1] and f"with good files in its folder, the client's third write still fails: {errors[-1][:250]}"], "the client went on")
