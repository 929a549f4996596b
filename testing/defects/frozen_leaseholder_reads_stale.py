#!/usr/bin/env -S python3 -B
"""Leases are switched on, and the holder's machine is frozen for 10 s with all of its clocks, as a virtual machine can be.

The others acknowledge a new value meanwhile. When it wakes, it must not give the old one. With CONTROL=1 one clock runs on.
"""
import os
import runpy
import sys
from pathlib import Path

PROMISES = Path(__file__).resolve().parents[1] / "promises"
os.environ["FREEZE_LEASEHOLDER"] = "" if os.environ.get("CONTROL") else "1"
sys.path.insert(0, str(PROMISES))
runpy.run_path(str(PROMISES / "frozen_clock.py"), run_name="__main__")
