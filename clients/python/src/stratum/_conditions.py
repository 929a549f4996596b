"""Conditions on the values of columns."""

from collections.abc import Sequence
from typing import Literal, TypeAlias

from . import table_pb2 as pb
from ._errors import Invalid
from ._rows import Value, to_value

Condition: TypeAlias = (
    tuple[str, Literal["==", "!=", "<", "<=", ">", ">="], Value] | tuple[str, Literal["absent", "present"]]
)
"""Such as `("left", ">=", 1)`. No comparison holds of a column that is missing, or of another kind."""

_TESTS = {
    "==": pb.Condition.TEST_EQUAL,
    "!=": pb.Condition.TEST_NOT_EQUAL,
    "<": pb.Condition.TEST_LESS,
    "<=": pb.Condition.TEST_AT_MOST,
    ">": pb.Condition.TEST_GREATER,
    ">=": pb.Condition.TEST_AT_LEAST,
    "absent": pb.Condition.TEST_ABSENT,
    "present": pb.Condition.TEST_PRESENT,
}


def to_conditions(conditions: Sequence[Condition]) -> list[pb.Condition]:
    # An iterator would be empty when its mutation is sent again, and the write then unconditional.
    if not isinstance(conditions, Sequence):
        raise Invalid("give `only_if` a list, and not an iterator")
    return [_to_condition(it) for it in conditions]


def _to_condition(condition: Condition) -> pb.Condition:
    if not isinstance(condition, tuple | list) or len(condition) not in (2, 3) or condition[1] not in _TESTS:
        raise Invalid(f'give `only_if` a list such as [("left", ">=", 1)], with the tests {" ".join(_TESTS)}')
    value = to_value(condition[2]) if len(condition) == 3 else None
    return pb.Condition(column=condition[0], test=_TESTS[condition[1]], value=value)
