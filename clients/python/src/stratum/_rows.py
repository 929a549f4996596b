"""Keys, values, times and rows, and their messages."""

import math
from collections.abc import Mapping
from dataclasses import dataclass
from datetime import datetime, timedelta, timezone
from typing import Any, TypeAlias

from . import table_pb2 as pb

Key: TypeAlias = str | bytes
"""A partition key or a sort key. Text stands for its UTF-8."""
Value: TypeAlias = str | bytes | int | float | bool
Duration: TypeAlias = float | timedelta
"""A number is seconds."""

_EPOCH = datetime.fromtimestamp(0, timezone.utc)
_LATEST = datetime.max.replace(tzinfo=timezone.utc) - _EPOCH


@dataclass(frozen=True)
class Row:
    partition: bytes
    sort: bytes
    columns: dict[str, Value]
    version: int
    """Greater after every write to this key, and never used again, even after a delete."""
    expires_at: datetime | None = None

    def __getitem__(self, column: str) -> Any:
        """A column, of the type that you know it to have."""
        return self.columns[column]

    def __contains__(self, column: str) -> bool:
        return column in self.columns


def to_bytes(key: Key) -> bytes:
    return key.encode() if isinstance(key, str) else key


def to_key(partition: Key, sort: Key) -> pb.Key:
    return pb.Key(partition=to_bytes(partition), sort=to_bytes(sort))


def to_value(value: Value) -> pb.Value:
    match value:
        case bool():
            return pb.Value(flag=value)
        case int():
            return pb.Value(integer=value)
        case float():
            return pb.Value(real=value)
        case str():
            return pb.Value(text=value)
        case bytes():
            return pb.Value(blob=value)
    raise TypeError(f"a value is str, bytes, int, float or bool, not {type(value).__name__}")


def to_columns(columns: Mapping[str, Value]) -> dict[str, pb.Value]:
    return {name: to_value(value) for name, value in columns.items()}


def to_seconds(duration: Duration) -> float:
    return duration.total_seconds() if isinstance(duration, timedelta) else duration


def to_ms(duration: Duration | None) -> int:
    """The server takes 0 for none, so no duration comes to 0."""
    if duration is None:
        return 0
    return max(1, math.ceil(min(to_seconds(duration) * 1000, 2**63)))


def from_ms(ms: int) -> datetime | None:
    return _EPOCH + timedelta(milliseconds=min(ms, _LATEST.days * 86_400_000)) if ms else None


def from_row(row: pb.Row) -> Row:
    # A kind that is newer than this client is left out.
    kinds = ((name, value, value.WhichOneof("kind")) for name, value in sorted(row.columns.items()))
    columns = {name: getattr(value, kind) for name, value, kind in kinds if kind}
    return Row(row.key.partition, row.key.sort, columns, row.version, from_ms(row.expires_at_ms))
