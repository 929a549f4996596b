#!/usr/bin/env -S python3 -B
"""usage: workload.py NAME RATE

Runs one of the referee's workloads with faults, and reports as trial.py does. `lease-pause` has leases switched on.
"""
import subprocess
import sys
from pathlib import Path

TESTING = Path(__file__).resolve().parent.parent
sys.path.append(str(TESTING / "promises"))

from common import Cluster, need, verdict

name, rate = sys.argv[1:]
cluster = Cluster(tune={"store_memory_mib": 128, "threads": 3})
if name == "lease-pause":
    cluster.must("layer", "enable", "lease")
referee = [TESTING / "referee/run", "load", TESTING / f"referee/workloads/{name}.json", "--cluster", cluster.json, "--rate", rate, "--promises-only"]
code = subprocess.run(referee).returncode
need(code in (0, 1), f"the referee ended with {code}")
print(f"BROKEN {name}: the referee's report is above" if code else f"COUNT {name} 1")
verdict([code and "the referee found a broken promise"], "every answer was right")
