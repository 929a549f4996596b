"""Transactions that read first, and run again if what they read has changed."""

import random
import time
from collections.abc import Callable
from dataclasses import replace
from typing import TypeVar

from . import table_pb2 as pb
from ._errors import ConditionFailed, Error, NoSuchTable, OutcomeUnknown, Unavailable
from ._mutations import Check, Mutation
from ._nodes import Nodes
from ._rows import Key, Row, to_bytes
from ._table import Table
from ._transaction import Transaction, check_is_of

Result = TypeVar("Result")

_PAUSE_MIN = 0.004
_PAUSE_MAX = 0.25


class Draft:
    """One run of the body of `Client.transaction`."""

    def __init__(self, nodes: Nodes) -> None:
        self._nodes = nodes
        self._read: dict[tuple[str, bytes, bytes, tuple[str, int] | None], Row | None] = {}
        # As for a missing table. The body has seen that, too.
        self._failed_gets = 0
        # That each row is still as it was read.
        self._checks = Transaction()
        self._changes = Transaction()

    def get(self, table: Table, partition: Key, sort: Key = "") -> Row | None:
        """It does not show this run's own writes. Rows may be from different instants, but then the run does not count."""
        check_is_of(self._nodes, table)
        # A get under another fence is made anew, since it is the check that bears the fence.
        fence = (table._fence.lock, table._fence.token) if table._fence else None
        name = (table.name, to_bytes(partition), to_bytes(sort), fence)
        if name not in self._read:
            try:
                row = self._read[name] = table.get(partition, sort)
            except Error:
                self._failed_gets += 1
                raise
            self._checks.write(table, partition, Check(sort, if_version=row.version if row else 0))
        row = self._read[name]
        return row and replace(row, columns=dict(row.columns))

    def write(self, table: Table, partition: Key, *mutations: Mutation) -> None:
        """It is sent once the body has returned."""
        self._changes.write(table, partition, *mutations)

    def _commit(self) -> bool:
        """Gives False if the run does not count."""
        if not self._changes._steps:
            return self._is_from_one_instant()
        whole, count = Transaction(), len(self._read)
        whole._steps = self._checks._steps + self._changes._steps
        try:
            whole._run(self._nodes)
        except ConditionFailed as failure:
            if failure.mutation < count:
                return False
            row = failure.row
            table, partition, step = whole._steps[failure.mutation]
            if row and None in self._read.values() and isinstance(step, pb.Mutation) and _only_checks_absence(step):
                # A node takes the body's own check of absence for that of a read, and may name either if both fail.
                if not (row := self._get_if_all_holds(table, partition, step.key.sort)):
                    return False
            elif not self._still_holds():
                return False
            raise ConditionFailed(failure.mutation - count, row) from None
        except (OutcomeUnknown, Unavailable):
            raise
        except Error:
            # The writes may have been made from a row that had changed by then.
            if not self._still_holds():
                return False
            raise
        return True

    def _is_from_one_instant(self) -> bool:
        """One get is so by itself."""
        return len(self._read) + self._failed_gets < 2 or self._still_holds()

    def _still_holds(self) -> bool:
        try:
            self._checks._run(self._nodes)
        except (ConditionFailed, NoSuchTable):
            return False
        return True

    def _get_if_all_holds(self, table: Table, partition: bytes, sort: bytes) -> Row | None:
        whole = Transaction()
        whole._steps = list(self._checks._steps)
        try:
            return whole.get(table, partition, sort)._run(self._nodes).found[0]
        except (ConditionFailed, NoSuchTable):
            return None


def _only_checks_absence(mutation: pb.Mutation) -> bool:
    return not mutation.HasField("change") and mutation.HasField("if_version") and mutation.if_version == 0


def run(body: Callable[[Draft], Result], nodes: Nodes, timeout: float) -> Result:
    deadline, pause = time.monotonic() + timeout, _PAUSE_MIN
    while True:
        draft = Draft(nodes)
        try:
            result = body(draft)
        except Exception:
            if draft._is_from_one_instant():
                raise
        else:
            if draft._commit():
                return result
        if time.monotonic() + pause >= deadline:
            raise Unavailable("the time is up, and the transaction's rows kept changing")
        time.sleep(random.uniform(0, pause))
        pause = min(2 * pause, _PAUSE_MAX)
