"""Transactions that read first, and run again if what they read has changed."""

import random
import time
from collections.abc import Callable
from typing import TypeVar

from ._errors import ConditionFailed, Unavailable
from ._mutations import Check, Mutation
from ._rows import Key, Row, to_bytes
from ._table import Table
from ._transaction import Transaction

Result = TypeVar("Result")

_PAUSE_MIN = 0.004
_PAUSE_MAX = 0.25


class Draft:
    """One run of the body of `Client.transaction`."""

    def __init__(self) -> None:
        self._read: dict[tuple[str, bytes, bytes], Row | None] = {}
        # That each row is still as it was read.
        self._checks = Transaction()
        self._changes = Transaction()

    def get(self, table: Table, partition: Key, sort: Key = "") -> Row | None:
        """It does not show this run's own writes. Rows may be from different instants, but then the run does not count."""
        name = (table.name, to_bytes(partition), to_bytes(sort))
        if name not in self._read:
            row = self._read[name] = table.get(partition, sort)
            self._checks.write(table, partition, Check(sort, if_version=row.version if row else 0))
        return self._read[name]

    def write(self, table: Table, partition: Key, *mutations: Mutation) -> None:
        """It is sent once the body has returned."""
        self._changes.write(table, partition, *mutations)

    def _commit(self) -> bool:
        """Gives False if a row that was read has changed."""
        if not self._changes._writes:
            return self._is_from_one_instant()
        whole, count = Transaction(), len(self._read)
        whole._writes = self._checks._writes + self._changes._writes
        try:
            whole._run()
        except ConditionFailed as failure:
            # The body's own condition may come from a row that has changed too.
            if failure.mutation < count or not self._still_holds():
                return False
            raise ConditionFailed(failure.mutation - count, failure.row) from None
        return True

    def _is_from_one_instant(self) -> bool:
        return len(self._read) < 2 or self._still_holds()

    def _still_holds(self) -> bool:
        try:
            self._checks._run()
        except ConditionFailed:
            return False
        return True


def run(body: Callable[[Draft], Result], timeout: float) -> Result:
    deadline, pause = time.monotonic() + timeout, _PAUSE_MIN
    while True:
        draft = Draft()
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
