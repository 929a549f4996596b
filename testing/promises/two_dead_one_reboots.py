#!/usr/bin/env -S python3 -B
"""G15, O15: two nodes of five die. The other three acknowledge writes for 4 s, and then the machine of one of them reboots.

With `resume_after`, within 15 s the three must take writes, make a table and have every row. By default they must take no write
for 15 s, and status must name the command that ends the wait. After that command they must do the same.
"""
from common import Cluster, say, verdict
from lib import unserved
from lib.cluster import Node
from lib.first_node import start_after_reboot
from lib.log_faults import outage, write_for

SECONDS = 15


def wait_and_resume(cluster: Cluster, dead: list[Node]) -> str:
    """What went wrong, if anything."""
    command = ["resume", "--without", ",".join(node.id for node in dead)]
    if len(unserved(cluster, SECONDS)) < 3:
        return "a database took a write without waiting"
    _, status = cluster.cli("status")
    if f"stratum {' '.join(command)}" not in status:
        return f"status does not name the command: {status}"
    code, said = cluster.cli(*command)
    return "" if code == 0 else f"resume failed: {said}"


def judge(resumes_unaided: bool) -> str:
    cluster = Cluster(tune={"resume_after": "1s"}, second=True) if resumes_unaided else Cluster()
    cluster.ok("PUT", "/v1/tables/bystander")
    sequencer, _, others = cluster.roles()
    dead = others[-2:]
    up = [node for node in cluster.nodes if node not in dead]

    cluster.kill(*dead)
    rows = write_for(cluster, 4, sequencer)
    cluster.kill(sequencer)
    start_after_reboot(sequencer)
    say(f"{dead} are dead, and {sequencer} has rebooted")
    problem = "" if resumes_unaided else wait_and_resume(cluster, dead)
    problem = problem or outage(cluster, up, SECONDS, rows)
    cluster.shut_down()
    return problem and f"{'with resume_after' if resumes_unaided else 'by default'}, {problem}"


verdict([judge(resumes_unaided=True), judge(resumes_unaided=False)], "the three serve with every row, unaided with resume_after and otherwise after a resume")
