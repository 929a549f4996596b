#!/usr/bin/env -S python3 -B
"""As `restored_namespace_and_kv_disagree`, but the 20 nodes are restored from a cluster that a3b352b3 founded on as many.

That release gave the default key-value store a shard of its own, and it keeps that. So the two were cut by different clocks.
"""
import runpy
import tempfile
from pathlib import Path

import lib.false_clocks
from lib import need, sh

HERE = Path(__file__).resolve().parent
unpacked = tempfile.TemporaryDirectory(prefix="stratum-defect-")


class FoundedEarlier(lib.false_clocks.ClockedCluster):
    def __init__(self, shards, **options):
        sh("tar", "xzf", str(HERE.parents[2] / "stratum/tests/golden/apart-3.tar.gz"), "-C", unpacked.name)
        super().__init__(command=("restore", f"{unpacked.name}/backup"), **options)
        home, apart = self.shard("s1"), self.shard("s3")
        need(apart["databases"] == ["kv"], "the key-value store has no shard of its own")
        need(len({*home["log_servers"]} & {*apart["log_servers"]}) < 3, "the two shards go by the same clocks")


lib.false_clocks.ClockedCluster = FoundedEarlier
runpy.run_path(str(HERE / "restored_namespace_and_kv_disagree.py"))
