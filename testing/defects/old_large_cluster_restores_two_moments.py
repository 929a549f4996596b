#!/usr/bin/env -S python3 -B
"""As `restored_namespace_and_kv_disagree`, but OLD (e48733ea) founds the 20 nodes, which are then stopped and upgraded.

That release gave the default key-value store a shard of its own, and it keeps that. So the two are still cut by different clocks.
"""
import os
import runpy
from pathlib import Path

import lib.cluster
import lib.false_clocks
from lib import STRATUM, need, wait_for

OLD_RELEASE = "e48733ea"


class Upgraded(lib.false_clocks.ClockedCluster):
    def __init__(self, **options):
        lib.cluster.STRATUM = need(os.environ.get("OLD"), "OLD must name the program of e48733ea")
        super().__init__(**options)
        lib.cluster.STRATUM = STRATUM
        self.kill(*self.nodes)
        for node in self.nodes:
            node.entry["argv"][0] = STRATUM
            self.start(node)
        need(wait_for(lambda: not self.unhealthy(), 60), "the upgraded nodes are not healthy")


lib.false_clocks.ClockedCluster = Upgraded
runpy.run_path(str(Path(__file__).parent / "mended/restored_namespace_and_kv_disagree.py"))
