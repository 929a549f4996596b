#!/usr/bin/env -S python3 -B
"""A backup is kept for 20 days. The operator changes only how often it ships, and it is cut to seven."""
from lib import Cluster, verdict
from lib.backups import start_backup
from lib.instance_backups import SMALL

cluster = Cluster(nodes=1, shards=1, tune=SMALL)
folder = start_backup(cluster, "--keep", "20d")


def kept_after(*options):
    cluster.must("backup", "start", folder, *options)
    return cluster.must("backup", "status").partition("kept for ")[2].partition(".")[0]


unasked, asked = kept_after("--ship-every", "1s"), kept_after("--keep", "2d")
verdict([unasked != "20days" and f"it is now kept for {unasked}", asked != "2days" and f"`--keep 2d` gives {asked}"], "only `--keep` shortens it")
