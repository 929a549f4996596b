#!/usr/bin/env -S python3 -B
"""As `release_opens_whole`, for the folders and the backup of 0.7.0."""
import os
import runpy
from pathlib import Path

OLD_RELEASE = "97c10ed1"
assert os.environ.get("OLD"), "set OLD to the program of 97c10ed1"
os.environ["AT_ONCE"] = "1"
runpy.run_path(str(Path(__file__).with_name("release_opens_whole.py")), run_name="__main__")
