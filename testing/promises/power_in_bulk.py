#!/usr/bin/env -S python3 -B
"""R1, G2, G14, G18, G19, N6: nodes lose power among costly commands, of which some are served and some are rejected as too much work.

The two scenarios of `power/` are added to the audit, whose load, checks and demands for coverage judge them. Those include
three rejected multis in each. It needs Go, and the modules of the audit.
"""
import os
import shutil
import subprocess
import tempfile
from pathlib import Path

from common import STRATUM, fail, need, sh, succeed

HERE = Path(__file__).resolve().parent
EDITS = [
    # power/power.go has others in their places.
    ("faults.go", "func (c *Cluster) kill(", "func (c *Cluster) killProcesses("),
    ("faults.go", "func (c *Cluster) restart(", "func (c *Cluster) restartProcesses("),
    ("faults.go", "func (c *Cluster) copyDisk(", "func (c *Cluster) copyFolder("),
    # Beside the multi that is rejected, one of 16,000 plain steps, which is served.
    ("zookeeper_load.go", "600, tooManySteps}", "tooManySteps - 1, tooManySteps}"),
]

with tempfile.TemporaryDirectory() as folder:
    for source in (HERE.parent / "audit", HERE / "power"):
        shutil.copytree(source, folder, dirs_exist_ok=True)
    for name, old, new in EDITS:
        need(old in (text := Path(folder, name).read_text()), f"the audit's {name} no longer has `{old}`")
        Path(folder, name).write_text(text.replace(old, new))
    sh("go", "build", "-C", folder, "-trimpath", "-buildvcs=false", "-o", "audit", ".")
    keep = ["-keep"] * bool(os.environ.get("KEEP"))
    audit = subprocess.run(["unshare", "--mount", f"{folder}/audit", *keep, "-only", "^(power|mayhem)-bulk$", STRATUM],
                           stdout=subprocess.PIPE, text=True)

print(audit.stdout, end="")
if "A PROMISE WAS BROKEN" in audit.stdout:
    fail(next(line for line in audit.stdout.splitlines() if "BROKEN" in line))
need(audit.returncode == 0 and "2 scenarios: every promise held" in audit.stdout, "the audit is incomplete")
succeed("in both scenarios every promise held, with costly writes, Txns and multis served and rejected")
