#!/usr/bin/env -S python3 -B
"""Release 0.7.0 (named by OLD) founds a cluster of one, and an image is taken of its machine. It is upgraded, and grows to five.
While the other four are down, the first node starts from that image.

It must give no old row, and acknowledge no write that the cluster then lacks. With CONTROL=1 the others stay up.
"""
import os

from lib import need
from lib.first_node import judge_first_node_put_back

OLD_RELEASE = "97c10ed1"
judge_first_node_put_back(reboots=True, founder=os.path.abspath(need(os.environ.get("OLD"), "OLD names no program")))
