#!/usr/bin/env -S python3 -B
"""A power cut stops a restore, and three nodes come back. `recover --accept-loss` is refused, since the restore has not ended.

That must change nothing, so that the restore can end once the other two are back. With CONTROL=1 the command is left out.
"""
from lib import need, sh, verdict, wait_for, wait_out
from lib.log_faults import CONTROL
from lib.script import private_mounts
from lib.unfinished_restore import cut_restore

private_mounts()
cluster, restore = cut_restore()
sh("mount", "-t", "tmpfs", "none", "/dev/shm")  # As after a reboot.
cluster.start(*cluster.nodes[:3])
if not CONTROL:
    need(wait_for(lambda: "restore has not ended, so" in cluster.cli("recover", "--accept-loss")[1], 60), "`recover` is not refused")
cluster.start(*cluster.nodes[3:])
wait_for(lambda: cluster.cli(*restore, timeout=40)[0] == 0, 40, pause=1)
verdict([wait_out(cluster.ailments, 30)], "the restore ended")
