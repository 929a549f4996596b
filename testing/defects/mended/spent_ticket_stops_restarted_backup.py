#!/usr/bin/env -S python3 -B
"""A node freezes in `backup stop`, after it has spent its ticket and before it writes the plan. The operator gives up, and gives the opposite.

docs/operations.md: "A later command on the same subject voids it, so repeat it or give its opposite." But `backup start` finds nothing to
change, and leaves the plan's version alone. So the node wakes, and stops the backup. With CONTROL=1 the start has another --keep.
"""
import http.client
import os
import random
import signal
import time

from lib import Cluster, need, say, verdict, wait_for
from lib.ops_cluster import at

cluster = Cluster(nodes=3, shards=1)
os.mkdir(folder := f"{cluster.root}/backup")
_, leader, (victim, *_) = cluster.roles()


def start(*options):
    return cluster.must("backup", *at(leader), "start", folder, *options)


def is_running():
    return bool(cluster.ok("POST", "/v1/backup/status", node=leader)["plan"])


def send_stop(node, ticket):
    connection = http.client.HTTPConnection(*cluster._address(node, "http"), timeout=10)
    connection.request("POST", "/v1/backup/stop", None, {"stratum-ticket": ticket})
    return connection


def ticket_at(node):
    return send_stop(node, str(2**64 - 1)).getresponse().getheader("stratum-ticket")


def freezes_half_way():
    global delay
    start()
    ticket = need(ticket_at(victim), "no ticket is named")
    connection = send_stop(victim, ticket)
    time.sleep(delay * random.uniform(0.5, 1.5))
    victim.send(signal.SIGSTOP)
    time.sleep(0.05)
    is_spent = ticket_at(leader) != ticket
    connection.close()
    if is_spent and is_running():
        return True
    delay *= 0.8 if is_spent else 1.25
    victim.send(signal.SIGCONT)


delay, is_stopped = 0.002, False
for attempt in range(10):
    need(wait_for(freezes_half_way, 30, pause=0.1), "the node never froze half-way")
    said = start(*["--keep", f"{8 + attempt}d"] * bool(os.environ.get("CONTROL")))
    time.sleep(0.2)
    was_running = is_running()
    victim.send(signal.SIGCONT)
    time.sleep(1)
    if is_stopped := was_running and not is_running():
        say(f"attempt {attempt}:", said)
        break
verdict([is_stopped and "the abandoned `backup stop` undid the later `backup start`"], "the backup runs on")
