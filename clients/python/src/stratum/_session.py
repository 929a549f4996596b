"""Numbering writes, so that the cluster can tell a retry from a new write."""

import os
import threading
from collections.abc import Callable, Iterable

from . import table_pb2 as pb
from ._errors import OutcomeUnknown
from ._nodes import Nodes
from ._retry import Reply, Retry, SessionExpired


class _Session:
    def __init__(self, name: bytes) -> None:
        self._name = name
        self._lock = threading.Lock()
        self._last = 0
        self._unsettled: set[int] = set()
        # A forked process would give its writes the numbers of its parent's, and lose them.
        self._process = os.getpid()
        self.is_expired = False

    def is_usable(self) -> bool:
        return not self.is_expired and self._process == os.getpid()

    def begin(self) -> pb.WriteId:
        with self._lock:
            self._last += 1
            self._unsettled.add(self._last)
            lowest = min(self._unsettled)
            return pb.WriteId(session=self._name, request=self._last, settled_below=lowest)

    def settle(self, request: int) -> None:
        with self._lock:
            self._unsettled.remove(request)


class Writer:
    """All of a client's threads write in one session, which is replaced when it expires."""

    def __init__(self, nodes: Nodes) -> None:
        self._nodes = nodes
        self._session: _Session | None = None
        # The last node to refuse a session. One that is cut off opens sessions that are too old for
        # the tables that it has not heard of.
        self._opener: list[str] = []

    def write(
        self, request: pb.WriteRequest, timeout: float, hinted: Callable[[], Iterable[str]]
    ) -> pb.WriteResponse:
        method = "ConditionalWrite" if any(it.conditions for it in request.mutations) else "Write"
        return self._once(
            request, timeout, lambda retry: retry.call(self._nodes, method, request, pb.WriteResponse, hinted)
        )

    def transact(
        self, request: pb.TransactRequest, timeout: float, hinted: Callable[[], Iterable[str]]
    ) -> pb.TransactResponse:
        return self._once(
            request, timeout, lambda retry: retry.call(self._nodes, "Transact", request, pb.TransactResponse, hinted)
        )

    def _once(
        self, request: pb.WriteRequest | pb.TransactRequest, timeout: float, send: Callable[[Retry], Reply]
    ) -> Reply:
        retry = Retry(timeout, changes=True)
        while True:
            session = self._usable_session(retry.left())
            write_id = session.begin()
            try:
                request.id.CopyFrom(write_id)
                return send(retry)
            except SessionExpired as expired:
                self._opener = [expired.address]
                session.is_expired = True
                if retry.is_in_doubt:
                    raise OutcomeUnknown(str(expired)) from None
                why = str(expired)
            finally:
                session.settle(write_id.request)
            retry.pause(why)

    def _usable_session(self, timeout: float) -> _Session:
        """Threads that race here each open one, which costs the cluster nothing until it is used."""
        session = self._session
        if session and session.is_usable():
            return session
        request, retry = pb.OpenSessionRequest(), Retry(timeout)
        opened = retry.call(self._nodes, "OpenSession", request, pb.OpenSessionResponse, lambda: self._opener)
        session = self._session
        if not (session and session.is_usable()):
            session = self._session = _Session(opened.session)
        return session
