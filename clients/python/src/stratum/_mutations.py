"""The parts of one write. An `if_version` of 0 holds if there is no such row."""

from collections.abc import Mapping, Sequence
from dataclasses import KW_ONLY, dataclass, field
from typing import Any, Literal

from . import table_pb2 as pb
from ._conditions import Condition, to_conditions
from ._rows import Duration, Key, Row, Value, to_columns, to_key, to_ms


@dataclass(frozen=True)
class Mutation:
    sort: Key
    _: KW_ONLY
    if_version: int | None = None
    only_if: Sequence[Condition] = ()

    def __post_init__(self) -> None:
        """What the caller does to its own values from now on changes nothing."""
        if isinstance(self.only_if, list):
            object.__setattr__(self, "only_if", list(self.only_if))
        if isinstance(self, Put | Update):
            object.__setattr__(self, "columns", dict(self.columns))

    def _message(self, partition: Key) -> pb.Mutation:
        key, conditions = to_key(partition, self.sort), to_conditions(self.only_if)
        return pb.Mutation(key=key, if_version=self.if_version, conditions=conditions, **self._change())

    def _change(self) -> Mapping[str, Any]:
        return {}


@dataclass(frozen=True)
class Check(Mutation):
    """Changes nothing, but the write fails unless the row is at this version."""

    if_version: int


@dataclass(frozen=True)
class Require(Mutation):
    """Changes nothing, but the write fails unless these conditions hold of the row."""

    only_if: Sequence[Condition] = field()


@dataclass(frozen=True)
class Put(Mutation):
    """Replaces a row, and its time to live."""

    columns: Mapping[str, Value]
    ttl: Duration | None = None

    def _change(self) -> Mapping[str, Any]:
        return {"put": pb.Mutation.Put(columns=to_columns(self.columns), ttl_ms=to_ms(self.ttl))}


@dataclass(frozen=True)
class Update(Mutation):
    """Changes some columns of a row, which is made if need be. A column set to None is removed."""

    columns: Mapping[str, Value | None]
    ttl: Duration | None | Literal["keep"] = "keep"

    def _change(self) -> Mapping[str, Any]:
        update = pb.Mutation.Update(
            columns=to_columns({name: it for name, it in self.columns.items() if it is not None}),
            remove=[name for name, it in self.columns.items() if it is None],
            ttl_ms=None if self.ttl == "keep" else to_ms(self.ttl),
        )
        return {"update": update}


@dataclass(frozen=True)
class Add(Mutation):
    """Adds to an integer column. A missing row or column counts as 0."""

    column: str
    amount: int = 1

    def _change(self) -> Mapping[str, Any]:
        return {"add": pb.Mutation.Add(column=self.column, amount=self.amount)}


@dataclass(frozen=True)
class Delete(Mutation):
    """Deletes a row, if there is one."""

    def _change(self) -> Mapping[str, Any]:
        return {"delete": pb.Mutation.Delete()}


@dataclass(frozen=True)
class Written:
    version: int
    """Of every row written."""
    rows: list[Row]
    """What each `Add` left, in order."""
