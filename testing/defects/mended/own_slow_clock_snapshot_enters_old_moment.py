#!/usr/bin/env -S python3 -B
"""As `slow_clock_snapshot_enters_old_moment`, but it is this build that takes the snapshot."""
import os
import runpy
from pathlib import Path

OLD_RELEASE = "97c10ed1"
assert os.environ.get("OLD"), "set OLD to the program of 97c10ed1"
os.environ["AT_ONCE"] = "1"
runpy.run_path(str(Path(__file__).with_name("slow_clock_snapshot_enters_old_moment.py")), run_name="__main__")
