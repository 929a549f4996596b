#!/usr/bin/env -S python3 -B
"""A job asks for a held lock with `ns lock --wait 2`. Within those seconds three of five nodes stall, for twelve seconds.
The holder lets go after that.

The command does not give up after two seconds, but hangs until the cluster is back. `--wait` now
bounds only the wait for a watch, and no request. It must "give up if the lock is not free within this long", as a3b352b3 does.

With CONTROL=1 no node stalls.
"""
import os
import signal
import time

from lib import STRATUM, Cluster, need, verdict, wait_for

cluster = Cluster(nodes=5, shards=1)
lock = [STRATUM, "ns", "lock", "/job", "--session-timeout", 40]
holder = cluster.spawn(*lock, "--", "sh", "-c", "echo held; sleep 99", output="holder")
need(wait_for(lambda: "held" in cluster.output("holder"), 20), "the lock is not taken")
began, waiter = time.monotonic(), cluster.spawn(*lock, "--wait", 2, "--", "echo", "the job ran", output="waiter")
need(wait_for(lambda: len(cluster.must("ns", "ls", "/job").split()) == 2, 1.5), "the waiter does not queue")
stalled = [] if os.environ.get("CONTROL") else cluster.nodes[:3]
for node in stalled:
    node.send(signal.SIGSTOP)
has_given_up = wait_for(lambda: waiter.poll() is not None, 12)
holder.terminate()
for node in stalled:
    node.send(signal.SIGCONT)
waiter.wait(60)
said = cluster.output("waiter").strip()
verdict([not has_given_up and f"with --wait 2 it ends after {time.monotonic() - began:.0f} s, with {said!r}"], said)
