#!/usr/bin/env -S python3 -B
"""An `instance drop --yes` that hung at a paused node later deletes a new instance of that name, with its data.

The node hangs, and drops off the network. The operator interrupts the command, repeats it at another node, and makes a new instance of that
name, as the guide does to put one back in place. Clients write to it. The node wakes, finds the request, and drops the new instance.
With `--yes` the request does not say which instance was meant. With CONTROL=1 the paused node gets no request.
"""
import signal
import time

from lib import STRATUM, Cluster, need, say, sh, verdict, wait_for, wire
from lib.cluster import BASE_PORT
from lib.compat_clients import put_request
from lib.log_faults import CONTROL, drop, host_of, private_network
from lib.ops_cluster import at

private_network()
cluster = Cluster(nodes=5, shards=1)
asked, other = cluster.roles()[2][:2]


def create():
    said = cluster.must("instance", "create", "kv", "staging", "--port", BASE_PORT + 8, *at(other))
    need(wait_for(lambda: call(wire.PUT, put_request("key")), 15), f"the instance takes no write: {said}")


def call(method, request):
    try:
        return wire.Grpc((host_of(other), BASE_PORT + 8), None, 3).call(method, request)
    except OSError:
        return None


create()
asked.send(signal.SIGSTOP)
if not CONTROL:
    command = cluster.spawn(STRATUM, "instance", "drop", "staging", "--yes", *at(asked), output="drop.log")
time.sleep(1)
drop(f"ip daddr {host_of(asked)}")
if not CONTROL:
    command.terminate()
cluster.must("instance", "drop", "staging", "--yes", *at(other))
create()
time.sleep(5)
sh("nft", "flush chain ip faults input")
asked.send(signal.SIGCONT)
time.sleep(6)
say(listed := cluster.must("instance", "list", *at(other)))
is_there = wait_for(lambda: b"key" in (call(wire.RANGE, wire.field(1, "key")) or b""), 8)
verdict(["staging" not in listed and "the woken node dropped the new instance", not is_there and "its acknowledged key is gone"],
        "the new instance has its key")
