"""A cluster of the last release, under load and with a backup running, whose nodes change their programs one at a time."""
import time

from common import SMALL, STRATUM, Cluster, Load, clusters, fail, keys_of_table, log_of, need, restart, say, wait_for
from judged_load import JudgedLoad
from lib import wait_out
from lib.every_command import EveryCommand

PATIENCE = 60


class Rolling:
    def __init__(self, old):
        clusters.STRATUM = old
        self.old, self.cluster = old, Cluster(shards=2, tune=SMALL)
        self.backup = f"{self.cluster.root}/backup"
        self.cluster.ok("PUT", "/v1/tables/t")
        self.cluster.must("backup", "start", self.backup, "--ship-every", "1s", "--snapshot-every", "20s")
        self.cluster.must("backup", "wait")
        clusters.STRATUM = STRATUM
        self.old_format = self.formats_of_builds()[0]
        self.load, self.judged = Load(self.cluster, pause=0.05), JudgedLoad(self.cluster, pause=0.05)

    def formats_of_builds(self):
        return [node["format"] for node in need(wait_for(self.cluster.status, PATIENCE), "no node gives a status")["nodes"]]

    def has_risen(self):
        return any(f"the cluster is now in format {self.old_format + 1}" in log_of(node) for node in self.cluster.nodes)

    def roll(self, nodes, program):
        """Each is restarted once all pass /healthz, and writes go on."""
        for node in nodes:
            say(step := f"{node} goes {'back' if program == self.old else 'up'}")
            restart(node, program)
            self.await_health(step)
            before = self.load.count()
            time.sleep(1)
            if not wait_for(lambda: self.load.count() > before + 30, 10):
                fail(f"no writes are taken after {step}: {self.load.errors[-1:]}")

    def await_health(self, step):
        if not wait_for(lambda: not self.cluster.unhealthy(), PATIENCE):
            fail(f"after {step}, these do not serve: {[(it, self.cluster.http('GET', '/healthz', node=it)[1]) for it in self.cluster.unhealthy()]}")

    def send_every_command(self, node, name):
        """Then the replicas must agree. One that did not might since have rebuilt itself, so their logs count too."""
        every = EveryCommand(self.cluster, node, name)
        for scene in (every.tables, every.transactions, every.keys, every.nodes):
            scene()
        differs, comparison = self.cluster.cli("shard", "verify")
        rebuilds = [line for it in self.cluster.nodes for line in log_of(it).splitlines() if "must rebuild" in line]
        if differs != 0 or rebuilds:
            fail(f"after commands through {node} ({name}), the replicas differ: {rebuilds[:1] or comparison}")

    def check_old_build_restores(self, moment):
        clusters.STRATUM = self.old
        restored = Cluster(nodes=1, tune=SMALL, second=True, command=("restore", self.backup, "--at", moment))
        clusters.STRATUM = STRATUM
        is_whole = wait_for(lambda: not restored.ailments(), PATIENCE) and any(keys_of_table(restored))
        restored.shut_down()
        return not is_whole and "the last release does not restore the backup of a held upgrade"

    def problems(self):
        """Kills all nodes, and judges the loads and the backup, whose restore must have every acknowledged write."""
        cluster = self.cluster
        cluster.kill(*cluster.nodes)
        cluster.start(*cluster.nodes)
        self.await_health("a kill of all")
        problems = [self.judged.problem(), self.load.lost()]
        problems.append(wait_out(cluster.ailments, 30))
        moment = cluster.must("backup", "wait").split()[-1]
        windows = cluster.must("backup", "list", self.backup)
        problems.append(windows.count("Restorable from") != 1 and f"the backup has a hole: {windows}")
        cluster.shut_down()
        self.load.cluster = Cluster(nodes=1, tune=SMALL, second=True, command=("restore", self.backup, "--at", moment))
        return [*problems, (lost := self.load.lost()) and f"in a restore, {lost}"]
