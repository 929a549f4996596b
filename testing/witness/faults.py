"""The faults that docs/guarantees.md covers. Each ends with its nodes started again and their links whole."""
import collections
import contextlib
import itertools
import os
import random
import re
import signal
import subprocess
import time
from pathlib import Path

from common import in_background, power_off, say, sh, wait_for
from lib.false_clocks import STEADY, WALL
from lib.log_faults import cut_off, drop, host_of

# The only limit of time that can fail a scene. It is meant to tell a hang from a slow machine.
HANG_SECONDS = 240
# Without its stamp a store is refused until an operator moves it away. The others have no data.
SPARED_FILES = ("stamp", "LOG", "LOCK", "IDENTITY", "OPTIONS")


class Broken(Exception):
    """The name of a check, and what it found."""


def mend_links():
    sh("nft", "flush chain ip faults input")


def hosts_of(nodes):
    return "{ " + ", ".join(map(host_of, nodes)) + " }"


def flip_a_bit(file, at):
    os.pwrite(file.fileno(), bytes(it ^ 4 for it in os.pread(file.fileno(), 1, at)), at)


def zero_a_block(file, at):
    start = at & ~4095
    os.pwrite(file.fileno(), bytes(len(os.pread(file.fileno(), 4096, start))), start)


def cut_short(file, at):
    file.truncate(at)


def delete(file, _):
    os.unlink(file.name)


class Faults:
    LASTING_SECONDS = (0.1, 0.5, 1, 2, 2, 4, 4, 8, 11)

    def __init__(self, cluster, gateways):
        self.cluster, self.gateways, self.counts = cluster, gateways, collections.Counter()

    def cause(self, name):
        say(int(time.time() * 1e6), name)
        getattr(self, name)()
        say(int(time.time() * 1e6), name, "ends")
        self.counts[name] += 1

    def strike(self, name):
        self.cause(name)
        self.await_health(name)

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

    def _hold(self, seconds=None):
        time.sleep(seconds or random.choice(self.LASTING_SECONDS))

    def _take(self, candidates, count):
        say(" of", victims := candidates[:count])
        return victims

    def _victims(self, least=1, most=2):
        """Replicas of one shard, which is often the instances'. The first is mostly its leader."""
        nodes = random.sample(self.cluster.nodes, len(self.cluster.nodes))
        shards = (self.cluster.status(*nodes) or {"shards": [{}]})["shards"]
        shard = random.choice(shards + shards[:1])
        replicas, leader = [it["node"] for it in shard.get("replicas", [])], random.random() < 0.75 and shard.get("sequencer")
        nodes.sort(key=lambda node: (node.id != leader, node.id not in replicas))
        return self._take(nodes, random.randint(least, most))

    def _gateways(self):
        return self._take(random.sample(self.gateways, len(self.gateways)), random.randint(1, 2))

    def _unlucky_node(self):
        """Always one of the same two, so that troubles which last stay in a minority of every log."""
        return self._take(random.sample(self.cluster.nodes[1:3], 2), 1)[0]

    def _gateways_replica(self):
        """The one that most of them call."""
        def streams(node):
            return sum(map(float, re.findall(r"(?m)^stratum_gateway_streams\{.*\} (\S+)", str(self.cluster.http("GET", "/metrics", node=node)[1]))))
        return self._take([max(self._others(self.gateways), key=streams)], 1)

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
        self._hold()
        self.cluster.start(*victims)

    def kill_while_starting(self):
        victims = self._victims(most=3)
        for _ in range(random.randint(2, 4)):
            self.cluster.kill(*victims)
            self.cluster.start(*victims)
            time.sleep(random.uniform(0, 1))

    def term(self, victims=None):
        for node in victims or self._victims(most=1):
            node.send(signal.SIGTERM)
            if not node.has_ended(within=HANG_SECONDS):
                raise Broken("health", f"{node} does not end on SIGTERM")
            node.start()

    def pause(self, victims=None, seconds=None):
        for node in (victims := victims or self._victims()):
            node.send(signal.SIGSTOP)
        self._hold(seconds)
        for node in victims:
            node.send(signal.SIGCONT)

    def stutter(self, victims=None):
        """They run for a tenth of the time, as when a hypervisor withholds their cores."""
        victims, pause = victims or self._victims(), random.choice([0.05, 0.1, 0.2, 0.4])
        for _ in range(round(5 / pause)):
            self.pause(victims, pause)
            time.sleep(pause / 9)

    def cut(self, victims=None):
        others = self._others(victims := victims or self._victims())
        ours, theirs = hosts_of(victims), hosts_of(others)
        out, back = f"ip saddr {ours} ip daddr {theirs}", f"ip saddr {theirs} ip daddr {ours}"
        say(" how:", how := random.choice(["all", "all", "two links", "together", "mute", "deaf", "lossy", "large packets"]))
        if how in ("all", "two links"):
            for node in victims:
                cut_off(node, self._others([node]) if how == "all" else random.sample(others, 2))
        lost = {"together": [out, back], "mute": [out], "deaf": [back], "lossy": [f"{out} numgen random mod 10 < 3"],
                "large packets": [f"{random.choice([out, back])} ip length > 1200"]}
        self._drop_for_a_while(lost.get(how, []))

    def _drop_for_a_while(self, matches):
        for match in matches:
            drop(match)
        self._hold()
        mend_links()

    def cut_half(self):
        half = len(self.cluster.nodes) // 2
        self.cut(self._victims(half, half))

    def cut_any_links(self):
        links = [pair for pair in itertools.permutations(self.cluster.nodes, 2) if random.random() < 0.17]
        say(" of", links)
        self._drop_for_a_while(f"ip saddr {host_of(sender)} ip daddr {host_of(receiver)}" for sender, receiver in links)

    def cut_again_and_again(self):
        [node] = self._victims(most=1)
        for _ in range(6):
            cut_off(node, self._others([node]))
            time.sleep(random.uniform(0.1, 0.7))
            mend_links()
            time.sleep(random.uniform(0, 0.4))

    def cut_clients(self):
        ours, all_nodes = hosts_of(self._victims()), hosts_of(self.cluster.nodes)
        self._drop_for_a_while([random.choice([f"ip saddr {ours} ip daddr != {all_nodes}", f"ip daddr {ours} ip saddr != {all_nodes}"])])

    def cut_connections(self):
        """Some packets between nodes are answered with a reset."""
        all_nodes, share = hosts_of(self.cluster.nodes), random.choice([5, 30, 200])
        match = f"ip saddr {all_nodes} ip daddr {all_nodes} tcp flags & rst == 0 numgen random mod 10000 < {share}"
        sh("nft", f"add rule ip faults input {match} reject with tcp reset")
        self._hold()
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
        """Its gateways should leave it."""
        self.stutter(self._gateways_replica())

    # Power and disks

    def power_cut(self, victims=None):
        self._lose_power(victims := victims or self._victims())
        self._hold()
        self.cluster.start(*victims)

    def blackout(self):
        self.power_cut(self._take(self.cluster.nodes, len(self.cluster.nodes)))

    def resume(self):
        """A minority is dead or cut off while the rest lose power, and an operator goes on without it. Later it returns."""
        rest, are_dead = self._others(absent := self._victims()), random.random() < 0.5
        for node in absent:
            cut_off(node, rest)
        self._lose_power(rest + absent * are_dead)
        self.cluster.start(*rest)
        time.sleep(random.uniform(1, 5))
        self._insist("resume", "--node", rest[0].entry["http"], "--without", ",".join(map(str, absent)))
        self._hold()
        mend_links()
        for node in absent * are_dead:
            if random.random() < 0.3:
                node.wipe()
            node.start()

    def empty_disk(self, victims=None):
        self._stop(victims := victims or self._victims())
        for node in victims:
            node.wipe()
        self._hold()
        self.cluster.start(*victims)

    def old_disk(self, victims=None):
        copies = {node: f"{self.cluster.root}/old-{node}" for node in victims or self._victims()}
        for node, copy in copies.items():
            node.copy_data(copy)
        self._hold()
        self._stop(list(copies))
        for node, copy in copies.items():
            node.replace_data(copy)
            node.start()
            sh("rm", "-r", copy)

    def next_disk(self):
        """It is over as soon as /healthz says that another disk may go."""
        [node] = self._victims(most=1)
        random.choice([self.empty_disk, self.old_disk])([node])
        if not wait_for(lambda: not self.cluster.unhealthy(node), HANG_SECONDS, pause=0.005):
            raise Broken("health", f"{node} does not become healthy with another disk: {self.cluster.findings()[:3]}")

    def ambush(self):
        """Several nodes stop within a moment of a split or a move, and perhaps again as they start."""
        nodes = self.cluster.nodes
        shard = random.choice((self.cluster.status() or {"shards": [{"id": "s1"}]})["shards"])["id"]
        order = random.choice([("split", shard), ("move", shard, ",".join(map(str, random.sample(nodes, 5))))])
        ordering = in_background(lambda: self.cluster.cli("shard", *order, timeout=10))
        for _ in range(random.choice([1, 1, 2, 3])):
            time.sleep(random.uniform(0, random.choice([0.15, 0.4, 0.8, 1.5])))
            self._stop(victims := self._victims(2, len(nodes)))
            self.cluster.start(*victims)
        ordering.join()

    def damage(self):
        """A node that then refuses to start is emptied, as the runbook says."""
        node, is_stopped = self._unlucky_node(), random.random() < 0.7
        if is_stopped:
            self.cluster.kill(node)
        pattern = random.choice(["log/*.log", "*.sst", "*"])
        files = [it for it in Path(node.data).rglob(pattern) if it.is_file() and not it.name.startswith(SPARED_FILES)]
        for path in random.sample(files, min(3, len(files))):
            with contextlib.suppress(FileNotFoundError), open(path, "r+b") as file:
                used, spoil = len(file.read().rstrip(b"\0")), random.choice([flip_a_bit, zero_a_block, *[cut_short, delete] * is_stopped])
                at = random.choice([random.randint(0, used), max(0, used - random.randint(1, 20_000))])
                say(" ", spoil.__name__, path.relative_to(node.data), "at", at, "of", used)
                spoil(file, at)
        if is_stopped:
            node.start()
            if node.has_ended(within=3):
                say(" ", node, "refuses to start:", node.last_words())
                node.wipe()
                node.start()

    def full_disk(self):
        for node in (victims := self._victims(most=5)):
            room = os.statvfs(node.data)
            left = random.choice([0, 0, 1, 20, 100]) << 20
            subprocess.run(["fallocate", "-l", str(max(1, room.f_bavail * room.f_frsize - left)), f"{node.data}/ballast"], capture_output=True)
        self._hold()
        if random.random() < 0.3:
            self.kill(victims[:2])
        for node in victims:
            Path(node.data, "ballast").unlink(missing_ok=True)

    def hung_disk(self):
        for node in (victims := self._victims(most=3)):
            self.cluster.freeze(node)
        self._hold()
        for node in victims:
            self.cluster.thaw(node)

    def failed_sync(self):
        triggers = [f"{self.cluster.env['FAIL_SYNC']}.{node.pid}" for node in self._victims(most=5)]
        sh("touch", *triggers)
        self._hold()
        sh("rm", *triggers)
        if random.random() < 0.5:
            self.power_cut()

    # Clocks

    def wrong_clock(self):
        say(" by", seconds := random.choice([0, -3600, -5, -0.5, -0.05, 0.05, 0.5, 5, 3600]))
        self.cluster.set_wall_clock(self._unlucky_node(), seconds)

    def frozen_clocks(self):
        """The promises cover this only while leases are off."""
        self.cluster.pause(self._unlucky_node(), random.choice([0.3, 1, 3]), clocks=(WALL, STEADY))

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
                flip_a_bit(file, int(path.stat().st_size * random.uniform(0.3, 0.8)))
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
