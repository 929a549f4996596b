#!/usr/bin/env -S python3 -B
"""A database of one's own has a `HashMap` in a command, and puts it in a row. None of its code iterates over it.

A retry through another node must get the first answer, the replicas must agree, and a node that loses its disk must come back.
CONTROL=1 has one label, so there is only one order.
"""
from lib import Cluster, say, verdict, wait_for
from lib.log_faults import CONTROL
from lib.own_programs import call, must_call, use_program

LABELS = {f"label {number}": "v" for number in range(1 if CONTROL else 8)}

use_program("faulty")
cluster = Cluster(shards=1, tune={"store_memory_mib": 128}, env={"LEDGER": "1"})
first, second, *_, last = cluster.nodes
path = f"/label/ada?session={must_call(first, 'POST', '/sessions')}&request=1"
answer, retry = must_call(first, "POST", path, LABELS), wait_for(lambda: (it := call(second, "POST", path, LABELS))[0] not in (0, 429, 503, 504) and it, 30)
findings, unhealthy = cluster.findings(), cluster.unhealthy()
is_diverged = "DIVERGED" in cluster.cli("shard", "verify")[1]
say(f"diverged: {is_diverged}; status finds {findings}; {unhealthy} fail /healthz")

cluster.kill(last)
last.wipe()
cluster.start(last)
is_back = wait_for(lambda: not cluster.unhealthy(last), 60)
verdict([retry != (200, answer) and f"the retry gets {retry}",
         is_diverged and f"the replicas differ, and status finds {findings or 'nothing'}",
         not is_back and f"a wiped node is not back in 60 s: {last.last_words()}"], "the replicas agree, and the retry is answered")
