"""The faults that docs/guarantees.md covers. Each ends with its nodes started again and their links whole."""
import collections
import contextlib
import os
import random
import re
import signal
import subprocess
import time
from pathlib import Path

from common import in_background, power_off, say, sh, wait_for
from lib.log_faults import cut_off, drop, host_of

# The only limit of time that can fail a scene. It is meant to tell a hang from a slow machine.
HANG_SECONDS = 240


class Broken(Exception):
    """The name of a check, and what it found."""


def mend_links():
    sh("nft", "flush chain ip faults input")


def hold():
    time.sleep(random.choice([0.1, 0.5, 1, 2, 2, 4, 4, 8, 11]))


class Faults:
    def __init__(self, cluster, gateways):
        self.cluster, self.gateways, self.counts = cluster, gateways, collections.Counter()

    def strike(self, name):
        say(int(time.time() * 1e6), name)
        getattr(self, name)()
        self.await_health(name)
        self.counts[name] += 1

    def await_health(self, after):
        cluster = self.cluster

        def ended():
            return [node for node in cluster.nodes if node.has_ended()]
        is_healthy = wait_for(lambda: ended() or not cluster.unhealthy(), HANG_SECONDS)
        if ended():
            raise Broken("health", f"{ended()} ended after {after}: {ended()[0].last_words()}")
        if not is_healthy:
            raise Broken("health", f"{cluster.unhealthy()} do not become healthy after {after}: {cluster.findings()[:3]}")
        self.counts["health"] += 1

    def expect_agreement(self):
        def verify():
            return self.cluster.http("POST", "/v1/verify", timeout=60)
        if not wait_for(lambda: (answer := verify())[0] == 200 and answer[1]["ok"], HANG_SECONDS):
            raise Broken("replicas-agree", f"/v1/verify says {verify()}")
        self.counts["replicas-agree"] += 1

    def _victims(self, least=1, most=2):
        """Replicas of one shard, which is often the instances'. The first is mostly its leader."""
        nodes = random.sample(self.cluster.nodes, len(self.cluster.nodes))
        shards = (self.cluster.status(*nodes) or {"shards": [{}]})["shards"]
        shard = random.choice(shards + shards[:1])
        replicas, leader = [it["node"] for it in shard.get("replicas", [])], random.random() < 0.75 and shard.get("sequencer")
        nodes.sort(key=lambda node: (node.id != leader, node.id not in replicas))
        say(" of", victims := nodes[:random.randint(least, most)])
        return victims

    def _gateways(self):
        say(" of", victims := random.sample(self.gateways, random.randint(1, min(2, len(self.gateways)))))
        return victims

    def _gateways_replica(self):
        """The one that most of them call."""
        def streams(node):
            return sum(map(float, re.findall(r"(?m)^stratum_gateway_streams\{.*\} (\S+)", str(self.cluster.http("GET", "/metrics", node=node)[1]))))
        say(" of", victims := [max(self._others(self.gateways), key=streams)])
        return victims

    def _others(self, victims):
        return [node for node in self.cluster.nodes if node not in victims]

    def _lose_power(self, victims):
        if self.cluster.disk:
            self.cluster.cut_power(*victims)
        power_off(self.cluster, *victims)

    def _stop(self, victims):
        if random.random() < 0.5:
            self._lose_power(victims)
        self.cluster.kill(*victims)

    # Processes and links

    def kill(self, victims=None):
        self.cluster.kill(*(victims := victims or self._victims()))
        hold()
        self.cluster.start(*victims)

    def term(self, victims=None):
        for node in victims or self._victims(most=1):
            node.send(signal.SIGTERM)
            if not node.has_ended(within=HANG_SECONDS):
                raise Broken("health", f"{node} does not end on SIGTERM")
            node.start()

    def pause(self, victims=None):
        for node in (victims := victims or self._victims()):
            node.send(signal.SIGSTOP)
        hold()
        for node in victims:
            node.send(signal.SIGCONT)

    def cut(self, victims=None):
        others = self._others(victims := victims or self._victims())
        say(" how:", how := random.choice(["all", "all", "two links", "mute", "deaf", "lossy"]))
        for node in victims:
            if how in ("all", "two links"):
                cut_off(node, others if how == "all" else random.sample(others, 2))
                continue
            peers = "{ " + ", ".join(map(host_of, others)) + " }"
            sender, receiver = (peers, host_of(node)) if how == "deaf" else (host_of(node), peers)
            drop(f"ip saddr {sender} ip daddr {receiver}" + " numgen random mod 10 < 3" * (how == "lossy"))
        hold()
        mend_links()

    def kill_most(self):
        self.kill(self._victims(3, 5))

    def pause_most(self):
        self.pause(self._victims(3, 3))

    def kill_gateway(self):
        self.kill(self._gateways())

    def term_gateway(self):
        self.term(self._gateways())

    def pause_gateway(self):
        self.pause(self._gateways())

    def cut_gateway(self):
        self.cut(self._gateways())

    def kill_replica(self):
        self.kill(self._gateways_replica())

    def slow_replica(self):
        """It runs for a tenth of the time, as when a hypervisor withholds its cores. Its gateways should leave it."""
        [node], pause = self._gateways_replica(), random.choice([0.05, 0.1, 0.2])
        for _ in range(round(5 / pause)):
            node.send(signal.SIGSTOP)
            time.sleep(pause)
            node.send(signal.SIGCONT)
            time.sleep(pause / 9)

    # Power and disks

    def power_cut(self, victims=None):
        self._lose_power(victims := victims or self._victims())
        hold()
        self.cluster.start(*victims)

    def blackout(self):
        self.power_cut(self.cluster.nodes)

    def resume(self):
        """A minority is dead or cut off while the rest lose power, and an operator goes on without it. Later it returns."""
        rest, are_dead = self._others(absent := self._victims()), random.random() < 0.5
        for node in absent:
            cut_off(node, rest)
        self._lose_power(rest + absent * are_dead)
        self.cluster.start(*rest)
        time.sleep(random.uniform(1, 5))
        self._insist("resume", "--node", rest[0].entry["http"], "--without", ",".join(map(str, absent)))
        hold()
        mend_links()
        for node in absent * are_dead:
            if random.random() < 0.3:
                node.wipe()
            node.start()

    def empty_disk(self):
        self._stop(victims := self._victims())
        for node in victims:
            node.wipe()
        hold()
        self.cluster.start(*victims)

    def old_disk(self):
        copies = {node: f"{self.cluster.root}/old-{node}" for node in self._victims()}
        for node, copy in copies.items():
            node.copy_data(copy)
        hold()
        self._stop(list(copies))
        for node, copy in copies.items():
            node.replace_data(copy)
            node.start()
            sh("rm", "-r", copy)

    def full_disk(self):
        for node in (victims := self._victims(most=5)):
            room = os.statvfs(node.data)
            left = random.choice([0, 0, 1, 20, 100]) << 20
            subprocess.run(["fallocate", "-l", str(max(1, room.f_bavail * room.f_frsize - left)), f"{node.data}/ballast"], capture_output=True)
        hold()
        if random.random() < 0.3:
            self.kill(victims[:2])
        for node in victims:
            Path(node.data, "ballast").unlink(missing_ok=True)

    def hung_disk(self):
        for node in (victims := self._victims(most=3)):
            self.cluster.freeze(node)
        hold()
        for node in victims:
            self.cluster.thaw(node)

    def failed_sync(self):
        triggers = [f"{self.cluster.env['FAIL_SYNC']}.{node.pid}" for node in self._victims(most=5)]
        sh("touch", *triggers)
        hold()
        sh("rm", *triggers)
        if random.random() < 0.5:
            self.power_cut()

    # Snapshots

    def _begin_transfer(self):
        """Empties a node. Returns it and its donor, once a large snapshot is under way. If the log was enough, the donor is any other node."""
        [receiver] = self._victims(most=1)
        self.cluster.kill(receiver)
        receiver.wipe()
        known = os.path.getsize(receiver.log)
        receiver.start()
        begun = wait_for(lambda: re.search(rb"fetching a snapshot of \d{7,} bytes from (\w+)", Path(receiver.log).read_bytes()[known:]), 15, pause=0.01)
        self.counts["snapshots"] += bool(begun)
        time.sleep(random.choice([0, 0.1, 0.5]))
        return receiver, self.cluster.node(begun[1].decode()) if begun else self._others([receiver])[0]

    def kill_donor(self):
        self.kill(self._begin_transfer()[1:])

    def kill_auditors(self):
        self.kill(self._others(self._begin_transfer()))

    def damage_donor(self):
        for path in Path(self._begin_transfer()[1].data).rglob("*.sst"):
            with contextlib.suppress(FileNotFoundError), open(path, "r+b") as file:
                at = int(path.stat().st_size * random.uniform(0.3, 0.8))
                os.pwrite(file.fileno(), bytes(it ^ 4 for it in os.pread(file.fileno(), 1, at)), at)
        self.await_health("damage")
        self.expect_agreement()

    # Members

    def _insist(self, *words):
        def succeeds():
            code, text = self.cluster.cli(*words, timeout=30)
            say(" ", *words, "->", code, text[:150].replace("\n", " "))
            return code == 0
        if not wait_for(succeeds, HANG_SECONDS, pause=1):
            raise Broken("health", f"`stratum {' '.join(map(str, words))}` keeps failing")

    def remove(self):
        """Drains and removes an absent node while another fails. It then comes back, with its old disk or none."""
        [gone] = self._victims(most=1)
        rest, how = self._others([gone]), random.choice(["dead", "paused", "cut off"])
        {"dead": gone.stop, "paused": lambda: gone.send(signal.SIGSTOP), "cut off": lambda: cut_off(gone, rest)}[how]()
        for verb in ("drain", "remove"):
            asked, struck = random.sample(rest, 2)
            beside = in_background(random.choice([self.kill, self.pause]), [struck])
            self._insist("node", verb, gone, "--node", asked.entry["http"])
            beside.join()
        gone.send(signal.SIGCONT)
        mend_links()
        if how == "dead":
            if random.random() < 0.5:
                gone.wipe()
            gone.start()
