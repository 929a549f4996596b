#!/usr/bin/env -S python3 -B
"""As `restored_namespace_and_kv_disagree`, but OLD (e48733ea or a3b352b3) founds the 20 nodes, which are then upgraded.

That release gave the default key-value store a shard of its own, and it keeps that. So the two are still cut by different clocks.
"""
import os
import runpy
from pathlib import Path

import lib.cluster
import lib.false_clocks
from lib import STRATUM, need, wait_for


class Upgraded(lib.false_clocks.ClockedCluster):
    def __init__(self, **options):
        lib.cluster.STRATUM = need(os.environ.get("OLD"), "OLD must name the program of e48733ea or a3b352b3")
        super().__init__(**options)
        lib.cluster.STRATUM = STRATUM
        for node in self.nodes:
            node.entry["argv"][0] = STRATUM
            self.kill(node)
            self.start(node)
            need(wait_for(lambda node=node: not self.unhealthy(node), 60), f"{node} is not healthy")


lib.false_clocks.ClockedCluster = Upgraded
runpy.run_path(str(Path(__file__).parent / "mended/restored_namespace_and_kv_disagree.py"))
