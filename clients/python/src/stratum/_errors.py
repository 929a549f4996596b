"""What a call may raise. Only `OutcomeUnknown` leaves a doubt about whether a write was made."""

from ._rows import Row


class Error(Exception):
    """Any failure of a call."""


class Invalid(Error):
    """The request cannot succeed as it is."""


class NoSuchTable(Error):
    """The table was never created, or has been dropped."""


class Denied(Error):
    """This client's certificate lacks a right."""


class VersionDiffers(Error):
    """A row was not at its `if_version`. Read it again."""


class ConditionFailed(Error):
    """The write had `only_if`, and a condition or an `if_version` did not hold."""

    def __init__(self, mutation: int, row: Row | None) -> None:
        super().__init__(mutation, row)
        self.mutation = mutation
        """The first that failed, from 0."""
        self.row = row
        """That mutation's row, as the write found it."""

    def __str__(self) -> str:
        return f"the conditions of mutation {self.mutation} do not hold, so nothing changed"


class Duplicate(Error):
    """The write would give two rows the same values in a unique index."""


class Fenced(Error):
    """A later holder of the write's lock has written."""


class CursorTooOld(Error):
    """The feed cannot go on from the cursor. Forget your copy, and watch again `with_rows`."""


class Unavailable(Error):
    """No node could answer in time. Nothing changed."""


class OutcomeUnknown(Error):
    """The write may have taken effect, or may yet, but at most once. A new call is a new write."""
