"""What a call may raise. Only `OutcomeUnknown` leaves a doubt about whether a write was made."""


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


class Fenced(Error):
    """A later holder of the write's lock has written."""


class CursorTooOld(Error):
    """The feed cannot go on from the cursor. Forget your copy, and watch again `with_rows`."""


class Unavailable(Error):
    """No node could answer in time. Nothing changed."""


class OutcomeUnknown(Error):
    """The write may have taken effect, or may yet, but at most once. A new call is a new write."""
