"""What the two scripts about restores share."""
import datetime
import os
import time

from .cluster import Cluster, Refused
from .script import say


def start_backup(cluster, *options):
    folder = f"{cluster.root}/backup"
    os.mkdir(folder)
    cluster.must("backup", "start", folder, *options)
    cluster.must("backup", "wait")
    return folder


def drop_in_time(cluster, table):
    """Drops it. Says whether that took under a second, since a drop waits no longer for its restore point."""
    began = time.monotonic()
    cluster.ok("DELETE", f"/v1/tables/{table}", timeout=60)
    return time.monotonic() - began < 1


def quiet_moment(before=5):
    """A moment with a second after it in which the script does nothing, and time enough before it for a restore point."""
    time.sleep(before)
    moment = datetime.datetime.now(datetime.UTC).isoformat(timespec="milliseconds")
    time.sleep(1)
    return moment.replace("+00:00", "Z")


def restore(cluster, folder, moment):
    """A second cluster, as the first was at the last point up to that moment, or None if the moment is refused."""
    cluster.must("backup", "wait")
    cluster.must("backup", "verify", folder)  # So a refusal is about the moment, and not the backup.
    try:
        return Cluster(second=True, command=("restore", folder, "--at", moment, "--yes"))
    except Refused as refusal:
        say("the restore was refused:", refusal)
