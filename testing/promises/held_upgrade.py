#!/usr/bin/env -S python3 -B
"""O14: an upgrade can be held open, undone on every node, and then finalized.

Under load and with a backup running, all five nodes go from OLD (the last release) to this build, with a hold after the first. They take
every kind of command, split a shard and are killed. Then all go back, and the last release must serve, and restore the backup. They go up
again, where the hold must still be in force, until it is ended. No answer may be wrong, no write lost, and no replica may diverge.
"""
import os
import time

from common import STRATUM, need, verdict, wait_for
from rolling import Rolling

OLD = os.path.abspath(need(os.environ.get("OLD"), "set OLD to the program of the last release"))
rolling, problems = Rolling(OLD), []
cluster, nodes = rolling.cluster, rolling.cluster.nodes[::-1]  # So commands must look for an upgraded node.


def expect(words, code, phrase):
    answer = cluster.cli(*words.split())
    problems.append((answer[0] != code or phrase not in answer[1]) and f"`stratum {words}` gave {answer}")


def expect_held(when):
    time.sleep(5)  # Time for the format to rise, if it wrongly may.
    is_told = wait_for(lambda: "held open" in cluster.cli("status")[1], 20)
    problems.append((rolling.has_risen() or not is_told) and f"{when}, the upgrade is not held: {cluster.cli('status')[1][:300]}")


expect("upgrade hold", 1, "is its build older?")
rolling.roll(nodes[:1], STRATUM)
expect("upgrade hold", 0, "held open")
expect("upgrade finalize", 1, "upgrade or drain n1, n2, n3, n4 first")
rolling.roll(nodes[1:], STRATUM)
rolling.send_every_command(nodes[0], "held")
cluster.must("shard", "split", "s2")
cluster.kill(*nodes)
cluster.start(*nodes)
rolling.await_health("a kill of all")
expect_held("with all nodes upgraded")
moment = cluster.must("backup", "wait").split()[-1]

rolling.roll(nodes, OLD)
rolling.send_every_command(nodes[0], "back")
problems.append(rolling.check_old_build_restores(moment))

rolling.roll(nodes, STRATUM)
expect_held("after going back and up again")
expect("upgrade finalize", 0, "final")
problems.append(not rolling.has_risen() and "the format did not rise at once")
expect("upgrade finalize", 0, "final")
expect("upgrade hold", 1, "no upgrade to hold")
rolling.send_every_command(nodes[0], "final")
verdict(problems + rolling.problems(), f"{rolling.load.count()} writes are there after the upgrade was held, undone and finalized")
