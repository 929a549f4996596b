#!/usr/bin/env -S python3 -B
"""usage: trial.py SCENE

Records clients through one scene of scenes.py, restores its backup to some moments, and checks the record. `run` starts it.
It prints a line `COUNT NAME N` for each check, fault and order, and `BROKEN CHECK: ...` for each finding.
"""
import atexit
import collections
import datetime
import itertools
import json
import os
import random
import re
import shutil
import subprocess
import sys
import tempfile
import time
from pathlib import Path

HERE = Path(__file__).resolve().parent
sys.path.append(str(HERE.parent / "promises"))

from common import STRATUM, Cluster, clusters, log_of, need, say, sh, verdict, wait_for
from faults import HANG_SECONDS, Broken, Faults
from lib import Refused
from lib.false_clocks import ClockedCluster
from lib.log_faults import private_network
from operator_orders import Operator
from scenes import SCENES
from storm import Storm

RECORDER, RESULTS = os.environ["RECORDER"], os.environ["RESULTS"]
TUNE = {"store_memory_mib": 32, "threads": 2, "flush_every": "2s", "absence_max": "2s", "balance_after": "5s"}
CLOCK_FAULTS = ("wrong_clock", "frozen_clocks")
PORT_SHIFT = 1000


def moments_ms(text):
    return [round(datetime.datetime.fromisoformat(it).timestamp() * 1000) for it in re.findall(r"\d{4}-\S+Z", text)]


def moment_text(ms):
    return datetime.datetime.fromtimestamp(ms / 1000, datetime.UTC).isoformat(timespec="milliseconds").replace("+00:00", "Z")


class Trial:
    def __init__(self, scene):
        self.scene, self.counts, self.scratch = scene, collections.Counter(), tempfile.TemporaryDirectory()
        self.old = scene.upgrade and os.path.abspath(need(os.environ.get("OLD"), "set OLD to the program of the last release"))
        variables = {}
        if scene.uneven_syncs:
            variables = {"LD_PRELOAD": f"{self.scratch.name}/uneven_sync.so", "FAIL_SYNC": f"{self.scratch.name}/fail"}
            sh("cc", "-shared", "-fPIC", "-o", variables["LD_PRELOAD"], str(HERE / "uneven_sync.c"))
        clusters.STRATUM = self.old or STRATUM
        options = {"nodes": scene.nodes, "shards": 2, "tls": scene.tls, "tune": TUNE | scene.tune, "disk": scene.disk_mb and ("ext4", scene.disk_mb)}
        self.cluster = cluster = ClockedCluster(**options) if scene.has(*CLOCK_FAULTS) else Cluster(env=variables, **options)
        atexit.register(sh, "sh", "-c", f"cp {cluster.dir}/*.log {cluster.root}/beside* {RESULTS}", check=False)
        self.record, self.backup, self.restored_tables = f"{RESULTS}/record", f"{cluster.root}/backup", {}
        self.gateways = cluster.nodes[scene.nodes - scene.gateways:]
        self.faults = (Storm if scene.lanes else Faults)(cluster, self.gateways)
        if self.gateways:
            self._insist("shard", "move", "s1", ",".join(node.id for node in cluster.nodes if node not in self.gateways))
        if scene.named_instances:
            for kind, frontend in (("namespace", "zookeeper"), ("kv", "etcd")):
                port = int(cluster.nodes[0].entry[frontend].rsplit(":", 1)[1]) + PORT_SHIFT
                self._insist("instance", "create", kind, f"named-{kind}", "--port", port)
        if scene.restores:
            self._insist("backup", "start", self.backup, "--ship-every", "1s", "--snapshot-every", "25s")

    def _insist(self, *words):
        return need(wait_for(lambda: [text for code, text in [self.cluster.cli(*words)] if code == 0], HANG_SECONDS), f"{words} keeps failing")[0]

    def _recorder(self, cluster, *words):
        return [RECORDER, *["-certs", f"{cluster.dir}/certs"] * self.scene.tls, *map(str, words)]

    def _tell_recorder(self, word):
        print(word, file=self.recorder.stdin, flush=True)
        need(self.recorder.stdout.readline().strip() == word, "the recorder has ended")

    def start_load_beside(self):
        """Both check their own answers. The referee has no TLS."""
        scene, cluster = self.scene, self.cluster
        seconds = scene.seconds + 10
        if scene.tls:
            bench = ("bench", "--keys", scene.rows, "--value-bytes", scene.row_bytes, "--zipf", scene.zipf)
            cluster.must(*bench, "--fill", "1/1", timeout=HANG_SECONDS)
            return cluster.spawn(STRATUM, *bench, "--no-load", "--filled", "--rate", scene.rate, "--seconds", seconds, output="beside")
        workload = json.loads((HERE.parent / "referee/workloads/kestrel.json").read_text())
        workload["table"] |= {"partitions": scene.rows // 10, "value_bytes": [[1, scene.row_bytes]]}
        workload["namespace"] |= {"sessions": 200, "nodes": 4000}
        workload["phases"][0] |= {"seconds": seconds, "rate": scene.rate, "keys": {"zipf": scene.zipf}}
        Path(cluster.root, "workload.json").write_text(json.dumps(workload))
        referee = cluster.spawn(HERE.parent / "referee/run", "load", "workload.json", "--cluster", cluster.json, "--promises-only", "--no-digests", "--effort", 2, output="beside")
        wait_for(lambda: "phase 1" in cluster.output("beside") or referee.poll() is not None, HANG_SECONDS)
        need(referee.poll() is None, f"the referee does not begin: {cluster.output('beside')}")
        return referee

    def judge_load_beside(self, load):
        code = load.wait()
        print(self.cluster.output("beside", errors=code != 0))
        need(code in (0, 1), f"the load beside ended with {code}")
        if code:
            raise Broken("load-beside", "it found a broken promise, as its report says above")
        self.counts["load-beside"] += 1

    def roll(self, nodes, program):
        for node in nodes:
            say(node, "goes", "back" if program == self.old else "up")
            node.entry["argv"][0] = program
            random.choice([self.faults.term, self.faults.term, self.faults.kill])([node])
            self.faults.await_health(f"a change of {node}'s program")

    def upgrade(self):
        """It is held open, undone on some nodes, and then finalized."""
        first, *rest = nodes = random.sample(self.cluster.nodes, self.scene.nodes)
        self.roll([first], STRATUM)
        clusters.STRATUM = STRATUM
        self._insist("upgrade", "hold")
        self.roll(rest[:3], STRATUM)
        self.faults.strike("pause")
        self.roll(rest[3:], STRATUM)
        self.faults.strike("cut")
        self.roll(nodes[:3], self.old)
        self.roll(nodes[:3], STRATUM)
        self._insist("upgrade", "finalize")
        self._tell_recorder("upgraded")
        self.counts["upgrade"] += 1

    def record_faults(self):
        """Returns the time from which, and that until which, the backup's moments are worth restoring."""
        scene = self.scene
        settings = {"bulk": scene.bulk, "gateways": ",".join(map(str, self.gateways)), "pace": scene.pace, "upgrading": scene.upgrade,
                    "port-shift": PORT_SHIFT * scene.named_instances, "known-issues": scene.known_issues, "wrong-clocks": scene.has(*CLOCK_FAULTS),
                    "may-refuse": scene.has("full_disk", "rate_quota", "space_quota")}
        options = [f"-{name}={value}" for name, value in settings.items()]
        self.recorder = subprocess.Popen(self._recorder(self.cluster, *options, "load", self.cluster.json, self.record), stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True)
        self.cluster.children.append(self.recorder)
        need((said := self.recorder.stdout.readline().strip()) == "loading", f"the recorder does not begin: {said}")
        if scene.upgrade:
            self.upgrade()
        self._tell_recorder("served")
        began, operator = time.time(), Operator(self.cluster, self.gateways, scene.orders, self.backup)
        if scene.lanes:
            self.faults.rage(scene.lanes, scene.seconds)
        for turn, name in enumerate(itertools.cycle(scene.faults)):
            if turn >= len(scene.faults) and operator.turns >= len(scene.orders) and time.time() > began + scene.seconds:
                break
            time.sleep(random.uniform(0.3, 3))
            self.faults.strike(name)
        operator.stop()
        if scene.has(*CLOCK_FAULTS):
            for node in self.cluster.nodes:
                self.cluster.set_wall_clock(node, 0)
        for name in scene.last_faults:
            self.faults.strike(name)
        self._tell_recorder("served")
        self.counts += operator.counts
        self.restored_tables = operator.restored_tables
        return began, time.time()

    def read_back(self):
        said, _ = self.recorder.communicate()
        if self.recorder.returncode:
            raise Broken("service", f"the data cannot be read back: {said}")
        self.faults.expect_agreement()
        for node in self.cluster.nodes:
            for check, word in (("health", "panicked"), ("replicas-agree", "diverged")):
                if line := re.search(f".*{word}.*", log_of(node)):
                    raise Broken(check, f"{node} logged: {line[0][:300]}")

    def offered_moments(self, since, until):
        """Whole points and the edges of windows."""
        self._insist("backup", "wait")
        say(windows := self.cluster.must("backup", "list", self.backup))
        points = [line for line in self.cluster.must("backup", "list", self.backup, "--points").splitlines() if "behind" not in line]
        moments = sorted({it for it in moments_ms("\n".join([windows, *points])) if since < it / 1000 < until})
        if not moments:
            raise Broken("restores", "the backup has no whole point from the time of the faults")
        return random.sample(moments, min(len(moments), self.scene.restores))

    def read_restored(self, cluster, moment, *options):
        if subprocess.run(self._recorder(cluster, *options, "restored", cluster.json, self.record, moment)).returncode:
            raise Broken("restores", f"what was restored to {moment_text(moment)} cannot be read")

    def restore_cluster(self, moment):
        try:
            restored = Cluster(nodes=1, second=True, command=("restore", self.backup, "--at", moment_text(moment)), tune={"store_memory_mib": 32})
        except Refused as refusal:
            raise Broken("restores", f"{moment_text(moment)} was offered, and is refused: {refusal}") from None
        self.read_restored(restored, moment)
        restored.shut_down()
        shutil.rmtree(restored.dir)
        self.counts["restore"] += 1

    def play(self):
        beside = self.scene.rate and self.start_load_beside()
        since, until = self.record_faults()
        self.read_back()
        if beside:
            self.judge_load_beside(beside)
        for suffix, moment in self.restored_tables.items():
            self.read_restored(self.cluster, *moments_ms(moment), "-suffix", suffix)
        if self.scene.restores:
            moments = self.offered_moments(since + 2, until)
            self.cluster.kill(*self.cluster.nodes)
            for moment in moments:
                self.restore_cluster(moment)


def main(scene):
    private_network()
    if scene.disk_mb:
        clusters.private_mounts()
    trial, problems = Trial(scene), []
    try:
        trial.play()
    except Broken as broken:
        problems.append(": ".join(broken.args))
        print("BROKEN", problems[0])
    for name, count in sorted((trial.counts + trial.faults.counts).items()):
        print("COUNT", name, count, flush=True)
    if os.path.exists(trial.record):
        code = subprocess.run([RECORDER, "check", trial.record]).returncode
        need(code in (0, 1), "the record cannot be checked")
        problems.append(code and "the record breaks a promise")
    verdict(problems, "every promise held")


if __name__ == "__main__":
    main(SCENES[sys.argv[1]])
