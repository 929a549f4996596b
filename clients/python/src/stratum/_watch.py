"""Following a table's change feed."""

import enum
import threading
from dataclasses import dataclass
from datetime import datetime
from typing import Any

import grpc

from . import table_pb2 as pb
from ._nodes import SERVICE, Node, Nodes
from ._retry import Retry
from ._routes import Routes
from ._rows import Row, from_ms, from_row

# Twice the time after which a node responds even if nothing has changed.
_SILENCE_MAX = 4.0


class Kind(enum.Enum):
    EXISTING = pb.RowChange.KIND_EXISTING
    """It was there, and is part of the first copy."""
    WRITTEN = pb.RowChange.KIND_WRITTEN
    DELETED = pb.RowChange.KIND_DELETED
    """There may have been no such row."""
    EXPIRED = pb.RowChange.KIND_EXPIRED


@dataclass(frozen=True)
class Change:
    kind: Kind
    row: Row
    """If it is gone, only its key and the version of its removal."""
    time: datetime | None
    """By its shard's log. An existing row has none."""
    transaction: int | None = None
    """A random ID that all changes of one transaction share, in any table."""

    @property
    def removes(self) -> bool:
        return self.kind in (Kind.DELETED, Kind.EXPIRED)


@dataclass(frozen=True)
class Batch:
    changes: list[Change]
    """Those of one partition are in order, and those of one write are never parted."""
    cursor: bytes
    """Save it together with what was made of the changes, to go on from here."""
    is_synced: bool
    """Everything that was written before the watch began has come."""


class Watch:
    """Gives a batch at least every few seconds, which may be empty.

    It moves to another node by itself, and misses and repeats nothing. If none answers within the
    table's timeout it raises `Unavailable`, and can be iterated again. Any thread may close it.
    """

    def __init__(self, nodes: Nodes, routes: Routes, request: pb.WatchRequest, timeout: float) -> None:
        self._nodes = nodes
        self._routes = routes
        self._request = request
        self._timeout = max(timeout, _SILENCE_MAX)
        self._open: tuple[Node, Any] | None = None
        self._is_closed = False
        self._is_synced = False
        self._first: Batch | None = None
        # Now, so that no write that comes after this is missed.
        self._first = next(self)

    def __iter__(self) -> "Watch":
        return self

    def __next__(self) -> Batch:
        first, self._first = self._first, None
        retry = Retry(self._timeout, patience=_SILENCE_MAX)
        while not self._is_closed:
            batch = first or self._receive(retry)
            if batch:
                return batch
        self.close()
        raise StopIteration

    def _receive(self, retry: Retry) -> Batch | None:
        self._nodes.reload_credentials()
        hinted = self._routes.anywhere()
        if self._open is None:
            node = self._nodes.pick(retry.tried, hinted)
            send: grpc.UnaryStreamMultiCallable[bytes, bytes]
            try:
                send = node.channel.unary_stream(SERVICE + "Watch")
                self._open = node, send(self._request.SerializeToString(), metadata=self._nodes.cluster.metadata())
            except ValueError:
                # Another thread has just closed the channel.
                return None
        node, responses = self._open
        alarm = threading.Timer(retry.attempt_timeout(), responses.cancel)
        alarm.daemon = True
        alarm.start()
        try:
            return self._accept(pb.WatchResponse.FromString(next(responses)))
        except StopIteration:
            code, why = grpc.StatusCode.UNAVAILABLE, "the node ended the watch"
        except grpc.RpcError as failure:
            code, why = failure.code(), failure.details() or ""
            if code == grpc.StatusCode.CANCELLED:
                code, why = grpc.StatusCode.DEADLINE_EXCEEDED, "the watch fell silent"
        except BaseException:
            # After an interrupt, the stream may be ahead of the cursor.
            self._open = None
            responses.cancel()
            raise
        finally:
            alarm.cancel()
        self._open = None
        if not self._is_closed:
            retry.after(self._nodes, node, code, why)
        return None

    def _accept(self, response: pb.WatchResponse) -> Batch:
        changes = [
            Change(Kind(it.kind), from_row(it.row), from_ms(it.time_ms), it.transaction or None)
            for it in response.changes
        ]
        self._request.cursor = response.cursor
        self._is_synced |= response.synced
        return Batch(changes, response.cursor, self._is_synced)

    def close(self) -> None:
        self._is_closed = True
        if opened := self._open:
            opened[1].cancel()

    def __enter__(self) -> "Watch":  # noqa: PYI034 (Python 3.10 has no `Self`)
        return self

    def __exit__(self, *_: object) -> None:
        self.close()
