#!/usr/bin/env -S python3 -B
"""One node of three has been cut off for over 30 s. Forty of etcd's Go clients have a certificate and all addresses, and begin a watch that requires no leader.
Those that reach that node get "no leader", after which the client ends all of its watches for good, and tries no other (docs/kv.md, Watches).

With CONTROL=1 they have root's certificate.
"""
import time
from pathlib import Path

from lib import Cluster, need, sh, verdict
from lib.log_faults import CONTROL, cut_off, private_network

private_network()
cluster = Cluster(nodes=3, shards=1, tls=True)
cluster.add_client("app", {"right": "read", "on": "kv"})
Path(cluster.root, "main.go").write_text("""package main

import ("context"; "crypto/tls"; "crypto/x509"; "fmt"; "os"; "time"; etcd "go.etcd.io/etcd/client/v3"; "go.uber.org/zap")

func main() {
	own, _ := tls.LoadX509KeyPair("cluster/certs/"+os.Args[1]+".pem", "cluster/certs/"+os.Args[1]+".key")
	authority, _ := os.ReadFile("cluster/certs/ca.pem")
	secure := &tls.Config{RootCAs: x509.NewCertPool(), Certificates: []tls.Certificate{own}}
	secure.RootCAs.AppendCertsFromPEM(authority)
	for range 40 {
		client, err := etcd.New(etcd.Config{Endpoints: os.Args[2:], TLS: secure, Logger: zap.NewNop()})
		if err != nil {
			panic(err)
		}
		go func() {
			for it := range client.Watch(context.Background(), "k", etcd.WithCreatedNotify()) {
				fmt.Println("created:", it.Created, it.Err())
			}
			fmt.Println("ended")
		}()
		go func() {
			for range time.Tick(300 * time.Millisecond) {
				ctx, cancel := context.WithTimeout(context.Background(), 200*time.Millisecond)
				client.Get(ctx, "k")
				cancel()
			}
		}()
		time.Sleep(25 * time.Millisecond)
	}
	time.Sleep(time.Minute)
}
""")
sh("go", "build", "-C", "testing/compat/etcd", "-o", f"{cluster.root}/program", f"{cluster.root}/main.go")
alone = cluster.roles()[2][0]
cut_off(alone, [node for node in cluster.nodes if node != alone])
time.sleep(36)
cluster.spawn(f"{cluster.root}/program", "root" if CONTROL else "app", *(node.entry["etcd"] for node in cluster.nodes), output="watches")
time.sleep(12)
said = cluster.output("watches")
need("created: true" in said, said[-300:])
verdict(["ended" in said and f"{said.count('ended')} of 40 watches ended for good, {said.count('no leader')} with \"no leader\""], "every watch went on")
