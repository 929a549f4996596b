"""Reads and writes of several partitions at one instant."""

from dataclasses import dataclass, field, replace
from functools import partial

from . import table_pb2 as pb
from ._errors import ConditionFailed, Invalid, OutcomeUnknown
from ._mutations import Add, Mutation
from ._retry import Retry, SessionExpired
from ._rows import Key, Row, from_row, to_bytes, to_key
from ._table import Table


@dataclass(frozen=True)
class Committed:
    found: list[Row | None]
    """What each get found, in order, before any change."""
    added: list[Row]
    """What each `Add` left, in order. Its version is 0, since most are given later."""


@dataclass
class _Part:
    """All that is for one partition, by its number in the whole."""

    table: Table
    partition: bytes
    mutations: dict[int, Mutation] = field(default_factory=dict)
    gets: dict[int, Key] = field(default_factory=dict)

    def message(self) -> pb.Part:
        mutations = [it._message(self.partition) for it in self.mutations.values()]
        gets = [to_key(self.partition, sort) for sort in self.gets.values()]
        return pb.Part(table=self.table.name, mutations=mutations, gets=gets)


class Transaction:
    """Mutations and gets in up to 100 partitions of any tables, for `Client.transact`."""

    def __init__(self) -> None:
        self._writes: list[tuple[Table, bytes, Mutation]] = []
        self._gets: list[tuple[Table, bytes, Key]] = []

    def write(self, table: Table, partition: Key, *mutations: Mutation) -> "Transaction":
        """All conditions are checked before any change. A failure counts the mutations from the first added.

        If the table is `fenced`, so is the transaction.
        """
        self._writes += [(table, to_bytes(partition), mutation) for mutation in mutations]
        return self

    def get(self, table: Table, partition: Key, sort: Key = "") -> "Transaction":
        self._gets.append((table, to_bytes(partition), sort))
        return self

    def _parts(self) -> list[_Part]:
        """A fenced one comes first, since that is where a fence is checked."""
        parts: dict[tuple[str, bytes], _Part] = {}
        fenced = [(table, partition) for table, partition, _ in [*self._writes, *self._gets] if table._fence]
        if any((table.name, table._fence) != (fenced[0][0].name, fenced[0][0]._fence) for table, _ in fenced):
            raise Invalid("a transaction can have one fence, in one table")

        def part_of(table: Table, partition: bytes) -> _Part:
            return parts.setdefault((table.name, partition), _Part(table, partition))

        if fenced:
            part_of(*fenced[0])
        for number, (table, partition, mutation) in enumerate(self._writes):
            part_of(table, partition).mutations[number] = mutation
        for number, (table, partition, sort) in enumerate(self._gets):
            part_of(table, partition).gets[number] = sort
        return list(parts.values())

    def _run(self, once: tuple[bytes, int] | None = None) -> Committed:
        parts = self._parts()
        if not parts:
            return Committed([], [])
        response = _send(parts, once, may_reorder=once is None)
        if busiest := response.reorder:
            parts[0], parts[busiest] = parts[busiest], parts[0]
            response = _send(parts, once, may_reorder=False)
        if not response.applied:
            number = list(parts[response.failed_part].mutations)[response.unmet.mutation]
            raise ConditionFailed(number, from_row(response.unmet.row) if response.unmet.HasField("row") else None)
        found: dict[int, Row] = {}
        added: dict[int, pb.Row] = {}
        for part, result in zip(parts, response.results, strict=True):
            gets = zip(part.gets, result.gets, strict=True)
            found |= {number: from_row(it.row) for number, it in gets if it.HasField("row")}
            adds = [number for number, it in part.mutations.items() if isinstance(it, Add)]
            added.update(zip(adds, result.rows, strict=True))
        rows = [replace(from_row(added[number]), version=0) for number in sorted(added)]
        return Committed([found.get(number) for number in range(len(self._gets))], rows)


def _send(parts: list[_Part], once: tuple[bytes, int] | None, *, may_reorder: bool) -> pb.TransactResponse:
    table = parts[0].table
    request = pb.TransactRequest(parts=[it.message() for it in parts], may_reorder=may_reorder, fence=table._fence)
    writers = partial(table._routes.writers, parts[0].partition)
    changes = bool(table._fence) or any(it.HasField("change") for part in request.parts for it in part.mutations)
    if changes and not once:
        return table._writer.transact(request, table._timeout, writers)
    if once:
        request.id.session, request.id.request = once
    try:
        retry = Retry(table._timeout, changes=changes)
        return retry.call(table._nodes, "Transact", request, pb.TransactResponse, writers)
    except SessionExpired as expired:
        # Another process may have sent it, so no other session can take its place.
        raise OutcomeUnknown(str(expired)) from None
