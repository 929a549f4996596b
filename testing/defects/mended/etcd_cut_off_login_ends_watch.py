#!/usr/bin/env -S python3 -B
"""Forty of etcd's Go clients have a password and all three nodes' addresses, and watch a key without requiring a leader. One node is cut off for 12 s.
It ends its streams "so that clients resume elsewhere" (docs/kv.md). But the client logs in again for each new stream, and does not retry that.
If that login goes to the cut-off node, it gets "no leader", and all of the client's watches end for good.

With CONTROL=1 authentication is off.
"""
import time
from pathlib import Path

from lib import Cluster, need, sh, verdict, wait_for
from lib.log_faults import CONTROL, cut_off, private_network
from lib.security_logins import enable_auth

private_network()
cluster = Cluster(nodes=3, shards=1)
Path(cluster.root, "main.go").write_text("""package main

import ("context"; "fmt"; "os"; "time"; etcd "go.etcd.io/etcd/client/v3"; "go.uber.org/zap")

func main() {
	for range 40 {
		client, err := etcd.New(etcd.Config{Endpoints: os.Args[1:], Username: "root", Password: "secret", Logger: zap.NewNop()})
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
if not CONTROL:
    enable_auth(cluster, "secret")
time.sleep(1)
cluster.spawn(f"{cluster.root}/program", *(node.entry["etcd"] for node in cluster.nodes), output="watches")
need(wait_for(lambda: cluster.output("watches").count("created: true") == 40, 20), cluster.output("watches")[-300:])
alone = cluster.roles()[2][0]
cut_off(alone, [node for node in cluster.nodes if node != alone])
time.sleep(12)
said = cluster.output("watches")
verdict(["ended" in said and f"{said.count('ended')} of 40 watches ended for good, {said.count('no leader')} with \"no leader\""], "every watch went on")
