#!/usr/bin/env -S python3 -B
"""Two nodes of five are cut off from the others, and clients still reach all five. On the majority's side a table is dropped and made
again. Go clients that were given all five nodes then write to it.

Some never can, for as long as the cut lasts. A cut-off node still opens sessions, which the new table refuses as too old. The client
then opens another, but always at the first node of its list, which has answered and so is never avoided. Every client must write.

The client is clients/go/internal/driver. Each orders its nodes at random, so there are twenty. It takes root, for a network namespace.
With CONTROL=1 the table is made again before the cut, and this passes.
"""
import os
import subprocess
import sys
import time

from lib import Cluster, need, sh, verdict

CLIENTS, TRIES = 20, 3

if "OWN_NETWORK" not in os.environ:
    os.environ["OWN_NETWORK"] = "1"
    subprocess.run(["go", "mod", "download"], cwd="clients/go", capture_output=True)
    os.execvp("unshare", ["unshare", "--net", sys.executable, "-B", *sys.argv])
sh("ip", "link", "set", "lo", "up")
cluster = Cluster(nodes=5, shards=1)
sh("go", "build", "-C", "clients/go", "-o", f"{cluster.root}/driver", "./internal/driver")
addresses = [node.entry["table"] for node in cluster.nodes]
drivers = [subprocess.Popen([f"{cluster.root}/driver", ",".join(addresses)], stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True)
           for _ in range(CLIENTS)]
cluster.children += drivers


def failed_adds():
    for k, driver in enumerate(drivers):
        print(f"1 add p{k} s 10000 0", file=driver.stdin, flush=True)
    return [answer for driver in drivers if not (answer := driver.stdout.readline()).startswith("1 ok")]


def make_again():
    cluster.ok("DELETE", "/v1/tables/t")
    cluster.ok("PUT", "/v1/tables/t")


def cut():
    most, few = (",".join(address.split(":")[0] for address in side) for side in (addresses[:3], addresses[3:]))
    sh("nft", "add table ip cut; add chain ip cut in { type filter hook input priority 0; }")
    for source, sink in (most, few), (few, most):
        sh("nft", f"add rule ip cut in ip saddr {{ {source} }} ip daddr {{ {sink} }} drop")


cluster.ok("PUT", "/v1/tables/t")
need(not failed_adds(), "ordinary adds fail")
for step in (make_again, cut) if "CONTROL" in os.environ else (cut, make_again):
    step()
    time.sleep(3)
cluster.ok("PUT", "/v1/tables/t/rows/p/s", {"v": 1})
failures = [failed_adds() for _ in range(TRIES)][-1]
verdict([failures and f"{len(failures)} of {CLIENTS} clients still cannot write at their third try of 10 s: {failures[0][2:]}"],
        "every client wrote")
