"""Reads and writes of several partitions at one instant."""

from dataclasses import dataclass, field, replace
from functools import partial
from itertools import count

from . import table_pb2 as pb
from ._errors import ConditionFailed, Invalid, OutcomeUnknown
from ._mutations import Mutation
from ._nodes import Nodes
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
    mutations: dict[int, pb.Mutation] = field(default_factory=dict)
    gets: dict[int, pb.Key] = field(default_factory=dict)

    def message(self) -> pb.Part:
        return pb.Part(table=self.table.name, mutations=self.mutations.values(), gets=self.gets.values())


def check_is_of(nodes: Nodes, table: Table) -> None:
    """Another client may be of another cluster, and a transaction goes to one."""
    if table._nodes is not nodes:
        raise Invalid("a transaction's tables must be of the client that runs it")


class Transaction:
    """Mutations and gets in up to 100 partitions of any of one client's tables, for `Client.transact`."""

    def __init__(self) -> None:
        self._steps: list[tuple[Table, bytes, pb.Mutation | pb.Key]] = []

    def write(self, table: Table, partition: Key, *mutations: Mutation) -> "Transaction":
        """All conditions are checked before any change. A failure counts the mutations from the first added.

        If the table is `fenced`, so is the transaction.
        """
        self._steps += [(table, to_bytes(partition), mutation._message(partition)) for mutation in mutations]
        return self

    def get(self, table: Table, partition: Key, sort: Key = "") -> "Transaction":
        self._steps.append((table, to_bytes(partition), to_key(partition, sort)))
        return self

    def _parts(self, nodes: Nodes) -> list[_Part]:
        """They are in the order in which they were first named.

        But a fence is checked with the first part, so that changes places with the one that was first given a fence.
        """
        named: dict[tuple[str, bytes], _Part] = {}
        fenced: _Part | None = None
        mutations, gets = count(), count()
        for table, partition, step in self._steps:
            check_is_of(nodes, table)
            part = named.setdefault((table.name, partition), _Part(table, partition))
            if table._fence and not fenced:
                fenced, part.table = part, table
            elif table._fence and fenced and (table.name, table._fence) != (fenced.table.name, fenced.table._fence):
                raise Invalid("a transaction can have one fence, in one table")
            if isinstance(step, pb.Key):
                part.gets[next(gets)] = step
            else:
                part.mutations[next(mutations)] = step
        parts = list(named.values())
        if fenced:
            at = parts.index(fenced)
            parts[0], parts[at] = fenced, parts[0]
        return parts

    def _run(self, nodes: Nodes, once: tuple[bytes, int] | None = None) -> Committed:
        parts = self._parts(nodes)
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
            adds = [number for number, it in part.mutations.items() if it.HasField("add")]
            added.update(zip(adds, result.rows, strict=True))
        rows = [replace(from_row(added[number]), version=0) for number in sorted(added)]
        return Committed([found.get(number) for number in range(sum(len(it.gets) for it in parts))], rows)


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
