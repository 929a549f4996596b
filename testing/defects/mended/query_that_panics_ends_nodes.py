#!/usr/bin/env -S python3 -B
"""A query of one's own database panics, by a division by zero, and so does one of its HTTP handlers. The client tries each node.

Those calls must fail, and every node go on. CONTROL=1 divides by one.
"""
import time

from lib import Cluster, say, verdict
from lib.log_faults import CONTROL
from lib.own_programs import call, must_call, use_program

use_program("faulty")
cluster = Cluster(tune={"store_memory_mib": 128}, env={"LEDGER": "1"})
cluster.ok("PUT", "/v1/tables/bystander")
cluster.ok("PUT", "/v1/tables/bystander/rows/p/s", {"v": 1})
for node in cluster.nodes:
    must_call(node, "GET", "/share/ada/2")

answers = {path: [call(node, "GET", f"{path}/{int(CONTROL)}") for node in cluster.nodes] for path in ("/share/ada", "/divide/1")}
say(answers)
untold = [path for path, got in answers.items() if not CONTROL and "panicked" not in str(got)]
time.sleep(2)
ended = [node for node in cluster.nodes if node.has_ended()]
is_served = any(cluster.http("GET", "/v1/tables/bystander/rows/p/s", node=node)[0] == 200 for node in cluster.nodes)
verdict([ended and f"one client's read ended {ended}", not is_served and "no node serves a table",
         untold and f"no answer names the panic of {untold}"], "every node goes on")
