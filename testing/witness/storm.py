"""Faults that overlap. Each lane strikes by itself, and health must return after each round."""
import random
import threading
import time
from concurrent.futures import ThreadPoolExecutor

from common import say
from faults import Broken, Faults

ROUND_SECONDS, PAUSE_SECONDS_MAX = 25, 4
LOSE_A_DISK = {"empty_disk", "old_disk"}
MAY_LOSE_UNSYNCED_WRITES = {"power_cut", "blackout", "failed_sync", "hung_disk", "full_disk"}


class Skipped(Exception):
    """The fault has no victim just now, or would go beyond what the promises cover."""


class Storm(Faults):
    """A node has one fault of its process or disk at a time. Links are mended all at once, so only one lane may cut them."""
    LASTING_SECONDS = (0.05, 0.2, 0.3, 0.6, 1, 1, 2, 2, 4, 7)

    def __init__(self, cluster, gateways):
        super().__init__(cluster, gateways)
        self.guard, self.lane_of, self.lane = threading.Lock(), {}, threading.local()

    def rage(self, lanes, seconds):
        end = time.time() + seconds
        while time.time() < end:
            self.disks_lost, self.has_rebooted = 0, False
            until = min(end, time.time() + ROUND_SECONDS)
            with ThreadPoolExecutor(len(lanes)) as pool:
                list(pool.map(lambda names: self._run_lane(names, until), lanes))
            self.await_health("a round of faults")

    def _run_lane(self, names, until):
        while time.time() < until:
            time.sleep(random.uniform(0, PAUSE_SECONDS_MAX))
            self.lane.fault = name = random.choice(names)
            try:
                self._admit(name)
                self.cause(name)
            except Skipped:
                say(" skipped", name)
            with self.guard:
                self.lane_of = {node: lane for node, lane in self.lane_of.items() if lane != threading.get_ident()}

    def _admit(self, name):
        """In one round two disks may be lost, or only one if any node reboots. With more the cluster would wait for `resume`."""
        with self.guard:
            disks_lost, has_rebooted = self.disks_lost + (name in LOSE_A_DISK), self.has_rebooted or name in MAY_LOSE_UNSYNCED_WRITES
            if disks_lost + has_rebooted > 2:
                raise Skipped
            self.disks_lost, self.has_rebooted = disks_lost, has_rebooted

    def _take(self, candidates, count):
        if self.lane.fault.startswith("cut"):
            return super()._take(candidates, count)
        with self.guard:
            free = [node for node in candidates if self.lane_of.get(node) in (None, threading.get_ident())]
            victims = super()._take(free, 1 if self.lane.fault in LOSE_A_DISK else count)
            self.lane_of |= dict.fromkeys(victims, threading.get_ident())
        if not victims:
            raise Skipped
        for node in victims:
            if node.has_ended():
                raise Broken("health", f"{node} ended by itself: {node.last_words()}")
        return victims
