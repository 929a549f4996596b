#!/usr/bin/env -S python3 -B
"""A restored user, whose password is still sealed, gets a new one as by `etcdctl user passwd`. SASL then refuses it, and nothing says so.

docs/backup.md: "Run `stratum access unseal < FILE` with the old secret, or set their passwords again."
etcd's call keeps a password fit for SASL only if the last one was, and takes a sealed one for unfit. With CONTROL=1 it is unsealed first.
"""
import re
import subprocess
from pathlib import Path

from lib import STRATUM, Cluster, need, verdict
from lib.backups import start_backup
from lib.security_logins import CONTROL, Session, add_user, must_gateway

cluster = Cluster(nodes=1)
add_user(cluster, "app", "the first password")
folder = start_backup(cluster, "--ship-every", "300ms")
secret = need(re.search(r'^secret = "(.*)"', Path(cluster.dir, "n1.toml").read_text(), re.MULTILINE), "the config has no secret")[1]
restored = Cluster(nodes=1, second=True, command=("restore", folder))


def unseal():
    argv = [STRATUM, "access", "--cluster", restored.json, "unseal"]
    need(subprocess.run(argv, input=secret.encode(), capture_output=True, check=False).returncode == 0, "`unseal` failed")


if CONTROL:
    unseal()
must_gateway(restored, "auth/user/changepw", {"name": "app", "password": "the second password"})
unseal()
is_named = "SASL" in restored.must("access", "list")
verdict([not (Session(restored, None).log_in("app", "the second password") or is_named)
         and "the password was set again and `unseal` succeeded, yet SASL refuses the user, and `access list` does not say so"], "it logs in")
