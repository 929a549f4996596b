"""Creating a table, and changing its settings."""

from typing import TypeAlias

from . import table_pb2 as pb
from ._errors import OutcomeUnknown
from ._nodes import Nodes
from ._retry import Retry

# A change to a table reaches every shard, and may start new ones.
CHANGE_PATIENCE = 5.0

_Change: TypeAlias = """(
    pb.CreateTableRequest | pb.CreateIndexRequest | pb.DropIndexRequest | pb.ConfigureFeedRequest
    | pb.CreateGlobalIndexRequest | pb.DropGlobalIndexRequest
)"""


def change_table(nodes: Nodes, timeout: float, request: _Change) -> None:
    """Sends the request with the revision of its table, so that an attempt that arrives late is void."""
    method = type(request).__name__.removesuffix("Request")
    reply = getattr(pb, method.replace("Global", "") + "Response")
    retry = Retry(timeout, changes=True, patience=CHANGE_PATIENCE)
    request.if_revision = 0
    while other_revision := retry.call(nodes, method, request, reply).other_revision:
        if request.if_revision and retry.is_in_doubt:
            raise OutcomeUnknown("an attempt got no answer, and the table has changed since")
        request.if_revision, retry.is_in_doubt = other_revision, False
