#!/usr/bin/env -S python3 -B
"""S8: without TLS a node listens only on loopback, unless it is told --insecure. It needs a network namespace of its own."""
import re
import subprocess

from common import STRATUM, Cluster, config_of, need, sh, verdict, wait_for

OUTSIDE = "192.0.2.1"
need(subprocess.check_output(["ip", "-o", "link", "show", "up"]).count(b"\n") == 1, "run it in a network namespace of its own")
sh("ip", "address", "add", OUTSIDE, "dev", "lo")
cluster = Cluster(nodes=1, command=("up", "--may-grow"))
node, path = cluster.nodes[0], config_of(cluster, "n1")
good = path.read_text()


def exposed():
    sockets = [line.split()[4] for line in subprocess.check_output(["ss", "-Hltun"], text=True).splitlines()]
    return [address for address in sockets if not address.startswith(("127.", "[::1]"))]


def refuses(*words):
    code, said = cluster.cli(*words, timeout=10)
    return code not in (0, None) and "--insecure" in said


problems = [exposed() and f"as it comes, it listens on {exposed()}"]
join = ["node", "join", node.entry["http"], "--host", OUTSIDE, "--data", f"{cluster.root}/joiner"]
problems.append(not refuses(*join) and "a node joined on an outside address")
node.stop()
for text in [*(f'bind = "{address}"\n{good}' for address in ("0.0.0.0", "::", OUTSIDE, f"::ffff:{OUTSIDE}")),
             good.replace(node.entry["host"], OUTSIDE)]:
    path.write_text(text)
    problems.append(not refuses("node", "--config", path) and f"it is not refused with {re.findall('(?:bind|host) = .*', text)}")
path.write_text(f'bind = "0.0.0.0"\n{good}')
cluster.spawn(STRATUM, "node", "--insecure", "--config", path, output="insecure.log")
need(wait_for(exposed, 30), "with --insecure it does not listen either")
verdict(problems, "it listens on loopback alone, and six ways to go beyond are refused")
