"""Which cluster a client is for.

It is the one that gave the first routes. A restore makes a new one at the old addresses, but so does a removed
node's machine that is used again. So only the seeds are believed, and only if most of them agree.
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

    def metadata(self) -> tuple[tuple[str, str], ...]:
        """For every call."""
        return (("stratum-cluster", self._id),) if self._id else ()

    def learn(self, told: str) -> None:
        """For the ID that came with routes."""
        with self._lock:
            self._id = self._id or told

    def note_refusal(self, address: str, message: str) -> None:
        told = message.removeprefix(FOREIGN_NODE).partition(")")[0]
        with self._lock:
            if address not in self._seeds or told in ("", self._id):
                return
            self._seeds[address] = told
            if list(self._seeds.values()).count(told) >= min(_QUORUM_MAX, len(self._seeds) // 2 + 1):
                self._id, self._seeds = told, dict.fromkeys(self._seeds, "")
