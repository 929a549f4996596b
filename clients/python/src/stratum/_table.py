"""The calls on one table."""

import time
from collections.abc import Iterable, Iterator, Mapping, Sequence
from dataclasses import dataclass, field, replace
from datetime import timedelta
from functools import partial
from typing import Literal

from google.protobuf.message import Message

from . import table_pb2 as pb
from ._changes import change_table
from ._conditions import Condition
from ._errors import ConditionFailed, Invalid, OutcomeUnknown, Unavailable, VersionDiffers
from ._mutations import Add, Delete, Mutation, Put, Update, Written
from ._nodes import Nodes
from ._retry import Reply, Retry
from ._routes import Routes
from ._rows import (
    Duration,
    Key,
    Row,
    Value,
    from_row,
    to_bytes,
    to_columns,
    to_key,
    to_ms,
    to_seconds,
    to_value,
)
from ._session import Writer
from ._watch import Watch

_KEYS_MAX = 1000
_INDEX_POLL = 0.1


@dataclass(frozen=True)
class GlobalIndex:
    columns: tuple[str, ...]
    """In the order of their names."""
    unique: bool
    ready: bool
    obstacle: str | None
    """What its build waits for a person to mend, such as two rows with the same value."""


@dataclass(frozen=True)
class Description:
    id: int
    """Differs from that of any earlier table of this name."""
    shards: int
    indexes: dict[str, bool]
    """Each indexed column, and whether its index is ready."""
    feed_retention: timedelta | None
    global_indexes: tuple[GlobalIndex, ...] = ()


@dataclass(frozen=True)
class Table:
    """Every read is linearizable, and every write takes effect at most once, however it is retried.

    A write with an `if_version` raises `VersionDiffers` unless the row is at it; 0 means no row.
    One with `only_if` raises `ConditionFailed` instead, unless that and all of its conditions hold.
    """

    name: str
    _nodes: Nodes = field(repr=False)
    _writer: Writer = field(repr=False)
    _routes: Routes = field(repr=False)
    _timeout: float = field(repr=False)
    _fence: pb.Fence | None = field(default=None, repr=False)

    def within(self, timeout: Duration) -> "Table":
        """The same table, with this long for each call or page."""
        return replace(self, _timeout=to_seconds(timeout))

    def fenced(self, lock: str, token: int) -> "Table":
        """The same table, whose writes raise `Fenced` once it has had one with a higher token."""
        return replace(self, _fence=pb.Fence(lock=lock, token=token))

    def get(self, partition: Key, sort: Key = "") -> Row | None:
        key = to_key(partition, sort)
        request = pb.GetRequest(table=self.name, key=key)
        return _found(self._read("Get", request, pb.GetResponse, key.partition))

    def get_many(self, keys: Iterable[tuple[Key, Key]]) -> list[Row | None]:
        """In the order of the keys. The rows are not all from one instant."""
        wanted = [to_key(*key) for key in keys]
        rows: list[Row | None] = []
        while some := wanted[len(rows) : len(rows) + _KEYS_MAX]:
            request = pb.BatchGetRequest(table=self.name, keys=some)
            rows += map(_found, self._read("BatchGet", request, pb.BatchGetResponse).results)
        return rows

    def scan(
        self, partition: Key, *, start: Key = "", stop: Key = "", backward: bool = False,
        page_size: int | None = None,
    ) -> Iterator[Row]:  # fmt: skip
        """A partition's rows from `start` to before `stop`. Each page is from one instant."""
        request = pb.ScanRequest(table=self.name, limit=page_size, backward=backward)
        request.partition, request.to = to_bytes(partition), to_bytes(stop)
        setattr(request, "from", to_bytes(start))
        table_id = 0
        while True:
            page = self._read("Scan", request, pb.ScanResponse, request.partition)
            table_id = table_id or page.table_id
            if page.table_id not in (0, table_id):
                raise Invalid("the table has been dropped and made again; scan it anew")
            yield from map(from_row, page.rows)
            if not page.HasField("next"):
                return
            setattr(request, "to" if backward else "from", page.next)

    def scan_all(self, *, page_size: int | None = None) -> Iterator[Row]:
        """In no useful order. A row that is there throughout comes exactly once."""
        return self._pages("ScanTable", pb.ScanTableRequest(table=self.name, limit=page_size))

    def query(
        self, column: str, equals: Value | None = None, *, start: Value | None = None,
        stop: Value | None = None, page_size: int | None = None,
    ) -> Iterator[Row]:  # fmt: skip
        """By an indexed column: one value, or from `start` to before `stop`. It asks every shard."""
        request = pb.QueryIndexRequest(table=self.name, column=column, limit=page_size)
        for name, bound in {"equals": equals, "from": start, "to": stop}.items():
            if bound is not None:
                getattr(request, name).CopyFrom(to_value(bound))
        return self._pages("QueryIndex", request)

    def look_up(self, values: Mapping[str, Value], *, page_size: int | None = None) -> Iterator[Row]:
        """By a value for each column of a global index. A row that has them throughout comes exactly once."""
        columns = to_columns(values)
        route_key = b"".join(columns[name].SerializeToString() for name in sorted(columns))
        return self._pages("LookUp", pb.LookUpRequest(table=self.name, values=columns, limit=page_size), route_key)

    def look_up_one(self, values: Mapping[str, Value]) -> Row | None:
        """The row that has these values in a unique index, or any that has them in another."""
        return next(self.look_up(values, page_size=1), None)

    def put(
        self, partition: Key, sort: Key, columns: Mapping[str, Value], *,
        ttl: Duration | None = None, if_version: int | None = None, only_if: Sequence[Condition] = (),
    ) -> int:  # fmt: skip
        """Replaces a row, and returns its version."""
        return self.write(partition, Put(sort, columns, ttl, if_version=if_version, only_if=only_if)).version

    def update(
        self, partition: Key, sort: Key, columns: Mapping[str, Value | None], *,
        ttl: Duration | None | Literal["keep"] = "keep", if_version: int | None = None,
        only_if: Sequence[Condition] = (),
    ) -> int:  # fmt: skip
        """Sets some columns, removes those that are None, and returns the row's version."""
        return self.write(partition, Update(sort, columns, ttl, if_version=if_version, only_if=only_if)).version

    def add(
        self, partition: Key, sort: Key, column: str, amount: int = 1, *, only_if: Sequence[Condition] = ()
    ) -> int:
        """Adds to an integer column, and returns the sum. A missing row or column counts as 0."""
        return int(self.write(partition, Add(sort, column, amount, only_if=only_if)).rows[0][column])

    def delete(
        self, partition: Key, sort: Key = "", *, if_version: int | None = None, only_if: Sequence[Condition] = ()
    ) -> None:
        self.write(partition, Delete(sort, if_version=if_version, only_if=only_if))

    def write(self, partition: Key, *mutations: Mutation) -> Written:
        """All of the mutations, or none."""
        messages = [mutation._message(partition) for mutation in mutations]
        request = pb.WriteRequest(table=self.name, mutations=messages, fence=self._fence)
        writers = partial(self._routes.writers, to_bytes(partition))
        written = self._writer.write(request, self._timeout, writers)
        if written.HasField("unmet"):
            raise ConditionFailed(written.unmet.mutation, _found(written.unmet))
        if not written.applied:
            raise VersionDiffers("a row is not at its if_version, so nothing changed; read it again")
        return Written(written.version, [from_row(row) for row in written.rows])

    def watch(
        self, partition: Key | None = None, *, with_rows: bool = False, cursor: bytes | None = None
    ) -> Watch:
        """The changes to a partition, or to the table, from now or from after a batch's `cursor`.

        `with_rows` begins with the rows that there are. The table needs a feed.
        """
        if partition is not None and not partition:
            raise Invalid("the partition key is empty; pass None to watch the whole table")
        request = pb.WatchRequest(table=self.name, cursor=cursor, with_rows=with_rows)
        request.partition = to_bytes(partition or "")
        return Watch(self._nodes, self._routes, request, self._timeout)

    def describe(self) -> Description:
        request = pb.DescribeTableRequest(table=self.name)
        it = self._read("DescribeTable", request, pb.DescribeTableResponse)
        retention = timedelta(milliseconds=min(it.feed_retention_ms, 2**55))
        indexes = {index.column: index.ready for index in it.indexes}
        by_value = (GlobalIndex(tuple(ix.columns), ix.unique, ix.ready, ix.obstacle or None) for ix in it.global_indexes)
        return Description(it.id, it.shards, indexes, retention or None, tuple(by_value))

    def create_index(self, column: str, *, wait: bool = True) -> None:
        """Unless it is told not to, it waits for as long as the index takes to build."""
        request = pb.CreateIndexRequest(table=self.name, column=column)
        change_table(self._nodes, self._timeout, request)
        while wait and self._describe_after_change().indexes.get(column) is False:
            time.sleep(_INDEX_POLL)

    def drop_index(self, column: str) -> None:
        request = pb.DropIndexRequest(table=self.name, column=column)
        change_table(self._nodes, self._timeout, request)

    def create_global_index(self, *columns: str, unique: bool = False, wait: bool = True) -> None:
        """Indexes the rows that have all of these columns, for `look_up`.

        If it is `unique`, a write that would give two rows the same values raises `Duplicate`. Unless it is told
        not to, it waits for as long as the index takes to build. It raises `Invalid` if the build meets an
        obstacle, and that goes on once the obstacle is mended.
        """
        request = pb.CreateGlobalIndexRequest(table=self.name, columns=columns, unique=unique)
        change_table(self._nodes, self._timeout, request)
        while wait:
            index = next((it for it in self._describe_after_change().global_indexes if set(it.columns) == set(columns)), None)
            if index is None:
                raise Invalid("the index was dropped before it was built")
            if index.ready:
                return
            if index.obstacle:
                raise Invalid(f"the index waits, since {index.obstacle}")
            time.sleep(_INDEX_POLL)

    def drop_global_index(self, *columns: str) -> None:
        change_table(self._nodes, self._timeout, pb.DropGlobalIndexRequest(table=self.name, columns=columns))

    def configure_feed(self, keep: Duration | None) -> None:
        """Keeps each change for this long, so that the table can be watched. None stops that."""
        request = pb.ConfigureFeedRequest(table=self.name, retention_ms=to_ms(keep))
        change_table(self._nodes, self._timeout, request)

    def _describe_after_change(self) -> Description:
        """`Unavailable` would say that nothing has changed."""
        try:
            return self.describe()
        except Unavailable as error:
            raise OutcomeUnknown(f"the index was made, and may not be built yet; call again to wait: {error}") from None

    def _read(
        self, method: str, request: Message, reply: type[Reply], partition: bytes = b""
    ) -> Reply:
        readers = partial(self._routes.readers, partition) if partition else self._routes.anywhere
        retry = Retry(self._timeout, is_hasty=method == "Get")
        return retry.call(self._nodes, method, request, reply, readers)

    def _pages(
        self, method: str, request: pb.ScanTableRequest | pb.QueryIndexRequest | pb.LookUpRequest, route_key: bytes = b""
    ) -> Iterator[Row]:
        while True:
            page = self._read(method, request, pb.RowsPage, route_key)
            yield from map(from_row, page.rows)
            if not page.HasField("next"):
                return
            request.page = page.next


def _found(result: pb.GetResponse | pb.Unmet) -> Row | None:
    return from_row(result.row) if result.HasField("row") else None
