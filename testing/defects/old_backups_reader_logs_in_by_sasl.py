#!/usr/bin/env -S python3 -B
"""Release 0.7.0 (named by OLD) backs up a cluster with a user. After the upgrade, a reader of that backup tries to log in by SASL.

docs/security.md: nobody can "log in without the password". With CONTROL=1 the password is changed, as the changelog says.
"""
import os
import re
from pathlib import Path

import lib.cluster
from lib import STRATUM, Cluster, need, verdict
from lib.backups import start_backup
from lib.import_sources import attempt
from lib.security_logins import CONTROL, Session, add_user

OLD_RELEASE = "97c10ed1"
lib.cluster.STRATUM = os.path.abspath(need(os.environ.get("OLD"), "OLD names no program"))
cluster = Cluster(nodes=1)
add_user(cluster, "root", "a long and random one")
folder = Path(start_backup(cluster))
lib.cluster.STRATUM = STRATUM
cluster.upgrade_at_once(*cluster.nodes)
if CONTROL:
    add_user(cluster, "root", "another")
files = [path.read_bytes() for path in folder.rglob("*") if path.is_file()]
secrets = {bytes.fromhex(text.decode()) for file in files for text in re.findall(rb'"digest_md5":"([0-9a-f]{32})"', file)}
verdict([any(attempt(lambda: Session(cluster).log_in("root", secret=secret)) for secret in secrets)
         and "with nothing but a backup's files, a caller logged in as root"], "the backup gave no login")
