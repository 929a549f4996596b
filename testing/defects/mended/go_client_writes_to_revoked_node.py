#!/usr/bin/env -S python3 -B
"""The Go client sends rows to a node whose certificate is on the lists in its folder. The node goes on with that key, as its thief would.
It does so on a connection that was open when the list came, for as long as that lasts. And a new client does, if the list follows another
in the file and has a byte order mark, as when two files from Windows are joined. The commands refuse that file.

The Go client refuses a revoked node (S16), also once connected (S1). With CONTROL=1 the client is new, and the file is plain.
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
cluster.must("certs", "client", "another", "--certs", folder)
crl, lists = Path(folder, "ca.crl"), []
for name in "another", "n1":
    cluster.must("certs", "revoke", f"{folder}/{name}.pem", "--certs", folder)
    lists.append(crl.read_bytes())
for _ in range(1 if CONTROL else 15):
    time.sleep(1)
    if refusal := error_of_write("new" if CONTROL else "old"):
        break
crl.write_bytes((b"" if CONTROL else b"\xef\xbb\xbf").join(lists))
need(cluster.cli("table", "list", "--certs", folder, "--timeout", 2)[0] != 0, "the commands do not go by the list")
verdict([not refusal and "a connected client still wrote to the revoked node after 15 s",
         not error_of_write("new") and "a new client passed over a list with a byte order mark, and wrote to it"], "the node was refused")
