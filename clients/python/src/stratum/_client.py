"""A cluster, as a client holds it."""

from collections.abc import Callable, Iterable

from . import table_pb2 as pb
from ._changes import CHANGE_PATIENCE, change_table
from ._draft import Draft, Result, run
from ._errors import NoSuchTable
from ._nodes import Nodes
from ._retry import Retry
from ._routes import Routes
from ._rows import Duration, to_seconds
from ._session import Writer
from ._table import Table
from ._tls import Tls
from ._transaction import Committed, Transaction


class Client:
    """Threads may share one, and should. After a fork, make a new one."""

    def __init__(
        self, nodes: str | Iterable[str], *, tls: Tls | None = None, timeout: Duration = 10
    ) -> None:
        """Takes the `host:port` of some nodes, and finds the others by itself.

        `timeout` is how long a call may take, with all of its retries.
        """
        self._nodes = Nodes(nodes.split(",") if isinstance(nodes, str) else nodes, tls)
        self._timeout = to_seconds(timeout)
        self._writer = Writer(self._nodes)
        self._routes: dict[str, Routes] = {}

    def table(self, name: str) -> Table:
        """Whether it exists shows when it is used."""
        routes = self._routes.setdefault(name, Routes(self._nodes, name))
        return Table(name, self._nodes, self._writer, routes, self._timeout)

    def create_table(self, name: str, *, shards: int | None = None) -> Table:
        """Does nothing if it is there already."""
        request = pb.CreateTableRequest(table=name, shards=shards)
        change_table(self._nodes, self._timeout, request)
        return self.table(name)

    def list_tables(self) -> list[str]:
        """Those that this client may read, in order."""
        request, retry = pb.ListTablesRequest(), Retry(self._timeout)
        return list(retry.call(self._nodes, "ListTables", request, pb.ListTablesResponse).tables)

    def drop_table(self, name: str) -> None:
        """Does nothing if there is none. A retry spares a newer table of the same name."""
        try:
            request = pb.DropTableRequest(table=name, if_id=self.table(name).describe().id)
        except NoSuchTable:
            return
        retry = Retry(self._timeout, changes=True, patience=CHANGE_PATIENCE)
        retry.call(self._nodes, "DropTable", request, pb.DropTableResponse)

    def transact(self, transaction: Transaction, *, once: tuple[bytes, int] | None = None) -> Committed:
        """Does all of it at one instant, or changes nothing. It takes effect at most once, however it is retried.

        `once` is an ID of the caller's own: a `new_session`, and a number from 1. Any process may then send the
        same transaction again, as after a crash, and gets the first answer. An error other than
        `ConditionFailed` says nothing of the earlier calls. Its partitions keep the order of the first try, so name
        the busiest first.
        """
        return transaction._run(self._nodes, once)

    def transaction(self, body: Callable[[Draft], Result]) -> Result:
        """Runs `body`, and makes its writes if all that it read is still so. Otherwise it runs it again.

        A failure of the writes, or what the body raises, counts only if that too rests on rows of one instant.
        """
        return run(body, self._nodes, self._timeout)

    def new_session(self) -> bytes:
        """For the caller to keep. Open it after creating the tables.

        A shard keeps its answers for six hours after its last use, 4 MiB of them at most.
        """
        request, retry = pb.OpenSessionRequest(), Retry(self._timeout)
        return retry.call(self._nodes, "OpenSession", request, pb.OpenSessionResponse).session

    def close(self) -> None:
        self._nodes.close()

    def __enter__(self) -> "Client":  # noqa: PYI034 (Python 3.10 has no `Self`)
        return self

    def __exit__(self, *_: object) -> None:
        self.close()
