"""One call's attempts: whether to try again, when, and what is known of the outcome."""

import random
import time
from collections import deque
from collections.abc import Callable, Iterable
from typing import TypeVar

import grpc
from google.protobuf.message import Message
from grpc import StatusCode

from . import _errors as errors
from . import table_pb2 as pb
from ._cluster import FOREIGN_NODE
from ._nodes import SERVICE, Node, Nodes

Reply = TypeVar("Reply", bound=Message)

_PAUSE_MIN = 0.004
_OVERLOADED_PAUSE_MIN = 0.064
_PAUSE_MAX = 0.5
# What a call that is cheap to repeat gives its first attempt. Other calls then avoid a silent node.
_HASTY_SECONDS = 0.25
# So many failed nodes are passed by. After that, the first is worth another try.
_TRIED_MAX = 4

_FINAL: dict[StatusCode, type[errors.Error]] = {
    StatusCode.INVALID_ARGUMENT: errors.Invalid,
    StatusCode.UNIMPLEMENTED: errors.Invalid,
    StatusCode.NOT_FOUND: errors.NoSuchTable,
    StatusCode.PERMISSION_DENIED: errors.Denied,
    StatusCode.ABORTED: errors.Fenced,
    StatusCode.OUT_OF_RANGE: errors.CursorTooOld,
}


class SessionExpired(Exception):
    """This attempt changed nothing, and the session can no longer say what earlier ones did."""

    def __init__(self, why: str, address: str) -> None:
        super().__init__(why)
        self.address = address


def _retry_after(failure: grpc.RpcError) -> float:
    """The seconds that a quota asks the call to wait, or 0."""
    for trailer in failure.trailing_metadata() or ():
        if trailer.key == "grpc-retry-pushback-ms" and trailer.value.isdigit():
            return int(trailer.value) / 1000
    return 0.0


class Retry:
    def __init__(
        self,
        timeout: float,
        *,
        changes: bool = False,
        patience: float = 1.0,
        is_hasty: bool = False,
    ) -> None:
        self.deadline = time.monotonic() + timeout
        self.tried: deque[str] = deque(maxlen=_TRIED_MAX)
        self.is_in_doubt = False
        self._changes = changes
        self._patience = patience
        self._is_hasty = is_hasty
        self._failures = 0
        self._timeouts = 0

    def left(self) -> float:
        return self.deadline - time.monotonic()

    def attempt_timeout(self) -> float:
        """Each gets longer than the last, so that a call that is merely slow does get done."""
        if self._is_hasty and self._failures == 0:
            return min(self.left(), _HASTY_SECONDS)
        return min(self.left(), self._patience * (self._timeouts + 1))

    def call(
        self,
        nodes: Nodes,
        method: str,
        request: Message,
        reply: type[Reply],
        hinted: Callable[[], Iterable[str]] = tuple,
    ) -> Reply:
        """Asks one node after another."""
        encoded = request.SerializeToString()
        while True:
            try:
                node = nodes.pick(self.tried, hinted())
            except errors.Error as error:
                raise self._give_up(type(error), str(error)) from None
            send: grpc.UnaryUnaryMultiCallable[bytes, bytes]
            try:
                send = node.channel.unary_unary(SERVICE + method)
                return reply.FromString(send(encoded, timeout=self.attempt_timeout(), metadata=nodes.cluster.metadata()))
            except grpc.RpcError as failure:
                code, why = failure.code(), failure.details() or ""
                retry_after = _retry_after(failure)
            except ValueError as closed:
                # Another thread closed the channel just as this attempt began.
                code, why, retry_after = StatusCode.CANCELLED, str(closed), 0.0
            # A cluster that was restored from a backup does not know the old one's sessions.
            is_foreign = code == StatusCode.INVALID_ARGUMENT and "issue that session" in why
            if code == StatusCode.FAILED_PRECONDITION or is_foreign:
                raise SessionExpired(why, node.address)
            self.after(nodes, node, code, why, retry_after)
            if self.is_in_doubt and isinstance(request, pb.TransactRequest) and request.may_reorder:
                # Only the first part's shard would know that an earlier attempt took effect.
                request.may_reorder = False
                encoded = request.SerializeToString()

    def after(self, nodes: Nodes, node: Node, code: StatusCode, why: str, retry_after: float = 0.0) -> None:
        """Waits until it is time for another attempt, or raises why there will be none."""
        if code == StatusCode.UNIMPLEMENTED:
            why = why or f"{node.address} is too old for this call; upgrade it"
        # It is the answer that the session keeps, so it speaks of every attempt.
        if code == StatusCode.INVALID_ARGUMENT and why.startswith("duplicate value"):
            raise errors.Duplicate(why)
        if code in _FINAL:
            raise self._give_up(_FINAL[code], why)
        # gRPC itself gives this code to a stream that was reset.
        is_overloaded = code == StatusCode.RESOURCE_EXHAUSTED and "RST_STREAM" not in why
        if why.startswith(FOREIGN_NODE):
            nodes.note_refusal(node.address, why)
            node.avoid()
        elif not is_overloaded:
            # A transport that breaks says the same as a refusal, so that proves nothing.
            self.is_in_doubt = self._changes
            self._timeouts += code == StatusCode.DEADLINE_EXCEEDED
            node.avoid()
        # Another node would only add a write to the same log's queue.
        if not (is_overloaded and self._changes):
            self.tried.append(node.address)
        why = (node.tunnel and node.tunnel.failure) or why
        self.pause(f"{node.address}: {why}", is_overloaded=is_overloaded, asked=retry_after)

    def pause(self, why: str, *, is_overloaded: bool = False, asked: float = 0.0) -> None:
        first = _OVERLOADED_PAUSE_MIN if is_overloaded else _PAUSE_MIN
        pause = min(_PAUSE_MAX, first * 2 ** min(self._failures, 10)) * random.uniform(0.5, 1)
        self._failures += 1
        if asked and not self.is_in_doubt:
            pause = asked
            if pause >= self.left():
                # To fail at once would let a caller that loops flood the node faster than before.
                time.sleep(max(0.0, self.left()))
        if pause >= self.left():
            why = f"the time is up, and the last attempt failed: {why}"
            raise self._give_up(errors.Unavailable, why)
        time.sleep(pause)

    def _give_up(self, refusal: type[errors.Error], why: str) -> errors.Error:
        """A failure speaks only of its own attempt, and an earlier one may have gone through."""
        return errors.OutcomeUnknown(why) if self.is_in_doubt else refusal(why)
