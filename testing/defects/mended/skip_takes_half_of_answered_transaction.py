#!/usr/bin/env -S python3 -B
"""A transfer between two shards of one's own database is answered "applied". Its second part was accepted when it was tried, and meets a bug
when it is applied for good, which halts that shard.

Status must say that the entry is part of a committed transaction, and `shard skip` must be refused until the operator accepts the loss.
CONTROL=1 sends transfers that do not meet the bug.
"""
import itertools
import re
import time

from lib import Cluster, need, say, verdict, wait_for
from lib.log_faults import CONTROL
from lib.own_programs import call, must_call, use_program

MONEY, PAYEE = 1_000_000, "a"  # The two accounts are on different shards.

use_program("faulty")
cluster = Cluster(shards=2, tune={"store_memory_mib": 128}, env={"LEDGER": "1"})
node = cluster.nodes[0]
session = must_call(node, "POST", "/sessions")
must_call(node, "POST", f"/deposit/ada/{MONEY}?session={session}&request=1")


def stuck():
    return re.search(r"(s\d+) is stuck at an entry\n.* of entry (\d+)", cluster.cli("status")[1])


applied, deadline = [], time.monotonic() + (5 if CONTROL else 40)
for request in itertools.count(2):
    path = f"/transfer/ada/{PAYEE}/1/{str(not CONTROL).lower()}?session={session}&request={request}&settled_below=1"
    status, answer = call(node, "POST", path)
    if status != 200:
        say(status, answer)
        break
    if "applied" in answer:
        applied.append(path)
    if time.monotonic() > deadline:
        break

if not CONTROL:
    shard, entry = need(wait_for(stuck, 30), "no shard is stuck").groups()
    shown = cluster.cli("status")[1]
    say(f"ada's shard still answers: {must_call(node, 'GET', '/share/ada/1', seconds=5)}")
    code, said = cluster.cli("shard", "skip", shard, entry)
    say(f"the skip ends with {code}: {said}")
    warning = "a part of a transaction that has committed"
    if code != 0:
        need(wait_for(lambda: cluster.cli("shard", "skip", shard, entry, "--accept-loss")[0] == 0, 30), "the loss cannot be accepted")
        must_call(node, "GET", f"/share/{PAYEE}/1")
        verdict([(warning not in said or "--accept-loss" not in said) and f"the refusal does not name the loss: {said}",
                 (warning not in shown or "Nothing is lost" in shown) and f"status does not warn of the loss: {shown}"],
                "the skip is refused until the loss is accepted")

debited, credited = MONEY - must_call(node, "GET", "/share/ada/1"), must_call(node, "GET", f"/share/{PAYEE}/1")
retry = must_call(node, "POST", applied[-1])
say(f"a retry of the last transfer that was answered gets {retry}")
verdict([credited < len(applied) and f"{len(applied)} transfers were answered as applied: {debited} were debited, and {credited} credited"],
        "every transfer is whole")
