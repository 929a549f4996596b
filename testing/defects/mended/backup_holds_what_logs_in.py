#!/usr/bin/env -S python3 -B
"""A backup's files are searched for a user's MD5, for the cluster's secret, and for the passwords of two open ZooKeeper sessions:
one from before its snapshot, and one from its log. They must have none, nor may any 16 bytes that a session's row has resume it.

The restored cluster must take the sessions back. It must take the user by SASL once it is given the old secret, and not for another.
"""
import hashlib
import re
import subprocess
from pathlib import Path

from lib import STRATUM, Cluster, need, verdict
from lib.backups import start_backup
from lib.security_logins import Session, add_user
from lib.wire import i64

PASSWORD = "a long and random one"

cluster = Cluster(nodes=1)
add_user(cluster, "app", PASSWORD)
sessions = [Session(cluster, None)]
folder = start_backup(cluster, "--ship-every", "300ms")
sessions.append(Session(cluster, None))
moment = cluster.must("backup", "wait")
saved = b"".join(path.read_bytes() for path in Path(folder).rglob("*") if path.is_file())
secret = need(re.search(r'^secret = "(.*)"', Path(cluster.dir, "n1.toml").read_text(), re.MULTILINE), "the config has no secret")[1]
md5 = hashlib.md5(f"app:zk-sasl-md5:{PASSWORD}".encode())
secrets = {"the user's MD5": md5.digest(), "the user's MD5 as text": md5.hexdigest().encode(), "the cluster's secret": secret.encode(),
           "the first session's password": sessions[0].password, "the second session's password": sessions[1].password}
problems = [f"the backup has {name}" for name, value in secrets.items() if value in saved]
row = saved.find(b"s" + i64(sessions[0].id))
need(row >= 0, "the snapshot has no row of the first session")
guesses = {saved[at:at + 16] for at in range(row, row + 48)}
if any(not Session(cluster, None, resume=(sessions[0].id, guess)).is_expired for guess in guesses):
    problems.append("bytes of the backup resumed a session")
if problems:
    verdict(problems, "")

restored = Cluster(nodes=1, second=True, command=("restore", folder, "--at", moment))


def unseal(text):
    argv = [STRATUM, "access", "--cluster", restored.json, "unseal"]
    return subprocess.run(argv, input=text.encode(), capture_output=True, check=False).returncode == 0


def logs_in():
    return Session(restored, None).log_in("app", PASSWORD)


verdict([any(Session(restored, None, resume=(it.id, it.password)).is_expired for it in sessions) and "a restored session is lost",
         "access unseal" not in restored.output("up.log") and "the restore says nothing of the sealed password",
         (unseal("another cluster's secret") or logs_in()) and "the password was unsealed without its secret",
         not (unseal(secret) and logs_in()) and "the old secret does not bring the login back"],
        "the backup gave nothing away, and its restore has the sessions and the login")
