"""Which cluster a client is for.

It is the one that gave the first routes. A restore makes a new one at the old addresses, but so does a removed
node's machine that is used again. So only the seeds are believed, only if most of them agree, and only if no
known node still answers to the old ID.
"""

import threading
from collections.abc import Iterable

FOREIGN_NODE = "this node is of another cluster ("
"""Begins a refusal. The node's own ID follows, and a closing bracket."""
# So many seeds are enough, even if they are not most. A client asks only a few.
_QUORUM_MAX = 3


class Cluster:
    def __init__(self, seeds: Iterable[str]) -> None:
        self._lock = threading.Lock()
        self._id = ""
        # The other cluster that each has said that it is of, or nothing.
        self._seeds = dict.fromkeys(seeds, "")
        # The clusters that the seeds have agreed on. One that has run beside the client's own stays, and is never taken.
        self._rivals: set[str] = set()

    def metadata(self) -> tuple[tuple[str, str], ...]:
        """For every call."""
        return (("stratum-cluster", self._id),) if self._id else ()

    def learn(self, told: str) -> None:
        """For the ID that came with routes."""
        with self._lock:
            self._id = self._id or told

    def note_refusal(self, address: str, message: str) -> str | None:
        """Gives a cluster that the seeds have just agreed on. It is to be followed if the old one is gone."""
        told = message.removeprefix(FOREIGN_NODE).partition(")")[0]
        with self._lock:
            if address not in self._seeds or told in ("", self._id):
                return None
            self._seeds[address] = told
            agreeing = list(self._seeds.values()).count(told)
            if agreeing < min(_QUORUM_MAX, len(self._seeds) // 2 + 1) or told in self._rivals:
                return None
            self._rivals.add(told)
            return told

    def follow(self, rival: str) -> None:
        with self._lock:
            if rival in self._rivals:
                self._rivals.clear()
                self._id, self._seeds = rival, dict.fromkeys(self._seeds, "")
