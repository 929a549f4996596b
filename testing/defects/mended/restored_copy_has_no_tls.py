#!/usr/bin/env -S python3 -B
"""The backup of a cluster with TLS is restored on this machine, and onto nodes that have no TLS.

The copy has all of its data and its grants, and without TLS anybody may read that. So it must have TLS too, unless `--insecure` is given.
A command that calls a copy without TLS, with the old STRATUM_CERTS still set, must say what to change.
"""
from lib import Cluster, verdict

cluster = Cluster(nodes=1, tls=True)
folder = f"{cluster.root}/backup"
cluster.must("table", "create", "t")
cluster.must("backup", "start", folder, "--ship-every", "1s")
cluster.must("backup", "wait")
cluster.shut_down()

copy = Cluster(nodes=1, command=("restore", folder), env={"STRATUM_CERTS": f"{cluster.dir}/certs"})
problems = [copy.http("GET", "/v1/tables")[0] == 200 and "with STRATUM_CERTS, the copy answers a caller with no certificate",
            "unset STRATUM_CERTS" not in copy.output("up.log") and "its first command would show the old certificate"]
copy.shut_down()

copy = Cluster(nodes=1, command=("restore", folder))
problems += [copy.http("GET", "/v1/tables")[0] == 200 and "the copy answers a caller with no certificate",
             copy.must("table", "list") != "t" and "the copy lacks the table"]
copy.shut_down()

plain = Cluster(nodes=1, second=True)
said = plain.cli("restore", folder, "--node", plain.nodes[0].entry["http"], "--nodes", 1)[1]
problems.append("had TLS" not in said and f"a restore onto nodes without TLS says: {said}")
said = plain.cli("status", "--certs", f"{cluster.dir}/certs")[1]
problems.append("has no TLS" not in said and f"a call with certificates says: {said}")
plain.shut_down()
if not any(problems):
    copy = Cluster(nodes=1, command=("restore", folder, "--insecure"))
    problems.append(copy.http("GET", "/v1/tables")[0] != 200 and "--insecure is not obeyed")
verdict(problems, "the copy is as closed as the cluster was")
