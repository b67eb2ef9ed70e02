"""Compares the plain values where a route's stretches end, and finds the statements that have changed them."""

from __future__ import annotations

import ast
from collections.abc import Container
from typing import NamedTuple

import torch

from ._blame import name_of, suspects_between, value_of
from ._judge import LEFT_OUT, REPEATED, Judge
from ._plain_values import STATE, PlainValues, Value
from ._route import Reads, Route
from ._sightings import Sightings
from ._source import Place, describe, is_within, statements_between
from ._trail import Change, Trail
from ._writes import CLOCKS, Write, hands_over, write_by

_CONDITIONS = ast.If, ast.IfExp, ast.BoolOp, ast.While, ast.Try, ast.Match


class _Finding(NamedTuple):
    value: Value
    change: Change
    reads: Reads
    suspects: dict[Place, set[Write]]  # Each with the ways in which it plainly writes the value.
    conditional: set[Place]  # Those that have a condition of their own, which may lead a resumed call past the change.
    per_call: set[Place]  # Those that rightly give each call another value: a clock's, or a count of its commits.


class PlainChanges:
    """Serves one call of `train`, from each commit until it next trains."""

    def __init__(self, values: PlainValues, trail: Trail, judge: Judge, sightings: Sightings) -> None:
        self._values, self._trail, self._judge, self._sightings = values, trail, judge, sightings
        self.places: list[Place] = []  # Where the values have been read. It is empty while they are not watched.
        self._findings: list[_Finding] = []
        self._known: dict[tuple[str, Place, Place], _Finding] = {}  # So that the source is read only once.

    def begin(self, watches: bool = True) -> None:
        self.places, self._findings = [self._trail.place] * watches, []
        if watches:
            self._changes()

    def compare(self, place: Place, route: Route) -> None:
        if not self.places:
            return
        start = route.commit if route.leaves_out(self.places[-1]) else self.places[-1]
        end = place
        if (
            start == route.commit < place <= route.round_end
        ):  # A loop or a `with` is seen at its header, also at its end.
            end = max(filter(route.round_end.__gt__, statements_between(start, route.round_end)), default=place)
        for value in self._changes():
            if (key := (value.path, start, end)) not in self._known:
                self._known[key] = self._find(value, start, end)._replace(value=value._replace(value=None, mark=None))
            if self._known[key].suspects:
                self._findings.append(self._known[key]._replace(value=value, reads=self._trail.reads.copy()))
        self.places.append(place)

    def changed(self, used: Container[str]) -> list[Value]:
        return [each.value for each in self._findings if _matters(each.value, used)]

    def refuse_all_before(self, end: Place, used: Container[str]) -> None:
        """For a resumed call, which must come there with the values of the commit."""
        for value, _, _, suspects, _, per_call in self._findings:
            if _matters(value, used) and max(suspects) < end and not per_call >= suspects.keys():
                self._refuse(REPEATED, value, min(suspects.keys() - per_call))

    def judge(self, route: Route, last: Route, used: Container[str]) -> None:
        """The changes lie between the commits of these two routes."""
        for value, change, reads, suspects, conditional, per_call in self._findings:
            faults = self._judge.faults(suspects, change, reads, route, last)
            has_own_position = ... in reads.values.get(last.rejoins, {}).values()  # As a loader in `State` has.
            for place, fault in sorted(faults.items()):
                writes, is_sure = suspects[place], len(faults) == len(suspects)
                if fault is LEFT_OUT:
                    is_wrong = (is_sure or bool(writes)) and (place < last.round_end or not has_own_position)
                else:
                    is_wrong = is_sure and _matters(value, used) and place not in conditional | per_call
                    is_wrong &= Write.BUILDS in writes or (Write.RESETS in writes and value.has_moved_on())
                    is_wrong &= (
                        all(each == writes for each in suspects.values()) and len(writes) == 1
                    )  # `=`, then `*=`.
                if is_wrong:
                    self._refuse(fault, value, place)

    def _refuse(self, fault: str, value: Value, place: Place) -> None:
        self._judge.refuse(fault.format(f"`{value.path}`", f"at or after {describe(place)}"))

    def _changes(self) -> list[Value]:
        with self._sightings.pausing():
            return self._values.changes()

    def _find(self, value: Value, start: Place, end: Place) -> _Finding:
        """It suspects the statements that write the value, or else those that hand it to a call, or else all."""
        statements = statements_between(start, end).items()
        known = start + self._sightings.here()
        run = {place: list(self._judge.parts(place, node, known)) for place, node in statements}
        ways = {place: (write_by(*each, value.name, value.value) for each in parts) for place, parts in run.items()}
        suspects = {place: writes for place, each in ways.items() if (writes := set(filter(None, each)))}
        if not suspects and not value.is_incidental:
            for place, parts in run.items():
                callees = (value_of(part.func, names) for part, names in parts if isinstance(part, ast.Call))
                models = (each for each in callees if isinstance(each, torch.nn.Module))
                calls_owner = any(module is value.owner for each in models for module in each.modules())
                if calls_owner or any(hands_over(*each, value.name, value.value) for each in parts):
                    suspects[place] = set()
            suspects = suspects or {place: set() for place in suspects_between(start, end)}
        conditional = {place for place in suspects if any(isinstance(each, _CONDITIONS) for each, _ in run[place])}
        per_call = {place for place in suspects if any(name_of(each) in CLOCKS for each, _ in run[place])}
        per_call |= {place for place in suspects if is_within(place, "commit")}
        change = Change(value.path, start, end, is_seed=False, is_early=True, is_in_fetch=False)
        return _Finding(value, change, Reads(), suspects, conditional, per_call)


def _matters(value: Value, used: Container[str]) -> bool:
    """An attribute that only the preparations of `train` use, such as a count of its calls, is theirs to change."""
    return value.home != STATE or value.name in used
