"""Judges whether a record of calls is strictly serializable. It knows nothing of Stratum.

Each row counts its writes, so every answer names its place in that row's history, and no order has to be searched for.
The record is strictly serializable exactly if the order that those places and the clock demand has no cycle.
"""
import graphlib
import itertools
from collections import defaultdict
from dataclasses import dataclass


@dataclass(frozen=True)
class Access:
    """A row as a call left it. A read has no amount."""
    row: str
    writes: int
    balance: int
    amount: int | None = None


@dataclass(frozen=True, eq=False)
class Call:
    began: float
    ended: float
    accesses: tuple[Access, ...]


def violation(calls: list[Call]) -> str | None:
    """Every write that took effect must be among the calls."""
    writers: dict[tuple[str, int], Call] = {}
    balances: dict[tuple[str, int], int] = {}
    accesses = [(call, access) for call in calls for access in call.accesses]
    for call, access in accesses:
        balances[access.row, 0] = 0
        if access.amount is not None:
            if writers.setdefault((access.row, access.writes), call) is not call:
                return f"two calls were write {access.writes} of {access.row}"
            balances[access.row, access.writes] = access.balance

    earlier: dict[Call | float, set[Call | float]] = defaultdict(set)
    for call, access in accesses:
        found = (access.row, access.writes - (access.amount is not None))
        if found not in balances:
            return f"no call made write {found[1]} of {access.row}, which {call} found"
        if balances[found] + (access.amount or 0) != access.balance:
            return f"{access} does not follow from a balance of {balances[found]}"
        if writer := writers.get(found):
            earlier[call].add(writer)
        if (overwriter := writers.get((access.row, found[1] + 1), call)) is not call:
            earlier[overwriter].add(call)

    instants = sorted({it for call in calls for it in (call.began, call.ended)})
    for instant, following in itertools.pairwise(instants):
        earlier[following].add(instant)
    for call in calls:
        earlier[call].add(call.began)
        earlier[call.ended].add(call)
    try:
        graphlib.TopologicalSorter(earlier).prepare()
    except graphlib.CycleError as error:
        return f"each of these must come before the next: {[it for it in error.args[1] if isinstance(it, Call)]}"
    return None
