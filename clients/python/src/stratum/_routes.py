"""Which nodes serve which part of a table. It is only a hint, so no call waits for it."""

import bisect
import contextlib
import random
import threading
import time

import xxhash

from . import table_pb2 as pb
from ._errors import Error
from ._nodes import Nodes
from ._retry import Retry, SessionExpired

# Routes that are in use are fetched again at this age.
_AGE_MAX = 3.0
_FETCH_TIMEOUT = 5.0
# The contact may have been lost with the nodes that the routes name, so another is soon asked.
_FETCH_PATIENCE = 0.25


class Routes:
    def __init__(self, nodes: Nodes, table: str) -> None:
        self._nodes = nodes
        self._request = pb.RoutesRequest(table=table)
        self._lock = threading.Lock()
        self._routes: list[pb.Route] = []
        self._fresh_until = 0.0

    def writers(self, partition: bytes) -> list[str]:
        return list(self._route(partition).writers)

    def readers(self, partition: bytes) -> list[str]:
        route = self._route(partition)
        return [*random.sample(list(route.readers), len(route.readers)), *route.writers]

    def anywhere(self) -> list[str]:
        """No hint, for a call that no route places. The routes still name the nodes to turn to."""
        with self._lock:
            self._refresh()
        return []

    def _route(self, partition: bytes) -> pb.Route:
        with self._lock:
            self._refresh()
            routes = self._routes
        place = xxhash.xxh3_64_intdigest(partition)
        at = bisect.bisect_left(routes, place, key=lambda route: route.last_hash)
        return routes[at] if at < len(routes) else pb.Route()

    def _refresh(self) -> None:
        if time.monotonic() < self._fresh_until:
            return
        self._fresh_until = time.monotonic() + _FETCH_TIMEOUT
        # Not a gRPC future: a program that exits just as one ends waits for its lock for ever.
        # Python 3.12 starts no thread for an exit handler.
        with contextlib.suppress(RuntimeError):
            threading.Thread(target=self._fetch, daemon=True).start()

    def _fetch(self) -> None:
        retry = Retry(_FETCH_TIMEOUT, patience=_FETCH_PATIENCE)
        with contextlib.suppress(Error, SessionExpired):
            answer = retry.call(self._nodes, "Routes", self._request, pb.RoutesResponse)
            self._nodes.cluster.learn(answer.cluster)
            self._nodes.learn(address for route in answer.routes for address in route.writers)
            self._routes = sorted(answer.routes, key=lambda route: route.last_hash)
        self._fresh_until = time.monotonic() + _AGE_MAX
