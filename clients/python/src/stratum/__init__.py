"""A client for Stratum's table store. Start with `Client`."""

from ._client import Client
from ._conditions import Condition
from ._draft import Draft
from ._errors import (
    ConditionFailed,
    CursorTooOld,
    Denied,
    Duplicate,
    Error,
    Fenced,
    Invalid,
    NoSuchTable,
    OutcomeUnknown,
    Unavailable,
    VersionDiffers,
)
from ._mutations import Add, Check, Delete, Mutation, Put, Require, Update, Written
from ._rows import Duration, Key, Row, Value
from ._table import Description, GlobalIndex, Table
from ._tls import Tls
from ._transaction import Committed, Transaction
from ._watch import Batch, Change, Kind, Watch

__all__ = [
    "Add",
    "Batch",
    "Change",
    "Check",
    "Client",
    "Committed",
    "Condition",
    "ConditionFailed",
    "CursorTooOld",
    "Delete",
    "Denied",
    "Description",
    "Draft",
    "Duplicate",
    "Duration",
    "Error",
    "Fenced",
    "GlobalIndex",
    "Invalid",
    "Key",
    "Kind",
    "Mutation",
    "NoSuchTable",
    "OutcomeUnknown",
    "Put",
    "Require",
    "Row",
    "Table",
    "Tls",
    "Transaction",
    "Unavailable",
    "Update",
    "Value",
    "VersionDiffers",
    "Watch",
    "Written",
]
