"""Tells which of the changes to random generators in one call of `train` came before its loop.

`train` is seen wherever it uses `State` or a loader, or seeds a generator. Its loop is the one that first brings it
back from a commit to such a place. What is found here can only refuse a program, and never changes what one computes.
"""

from __future__ import annotations

import ast
from typing import Any, NamedTuple

from ._source import Place, blocks_around


class Change(NamedTuple):
    generator: str
    place: Place  # Where it was first seen.
    is_draw: bool  # Whether the program got numbers that depend on the generator's earlier state.


class _Visit(NamedTuple):
    commits: int  # How many there had been before it.
    changes: int  # Likewise, without the `draws`.
    draws: dict[str, Any]  # How much each generator had given since the last place.


class Trail:
    def __init__(self, follows_restore: bool) -> None:
        self._follows_restore = follows_restore
        self._first_visits: dict[Place, _Visit] = {}
        self._changes: dict[Change, None] = {}  # In their order.
        self._commits = 0
        self._last_commit: Place = ()

    def visit(self, place: Place, draws: dict[str, Any]) -> list[Change] | None:
        """Returns the changes before the loop, once that has come round."""
        first = self._first_visits.setdefault(place, _Visit(self._commits, len(self._changes), draws))
        if first.commits < self._commits:
            return self._before_loop(place, draws)
        for generator in draws:
            self.add(Change(generator, place, is_draw=True))
        return None

    def add(self, change: Change) -> None:
        self._changes.setdefault(change)

    def count_commit(self, place: Place) -> None:
        self._commits, self._last_commit = self._commits + 1, place

    def _before_loop(self, repeated: Place, repeated_draws: dict[str, Any]) -> list[Change]:
        loops = (each for each in blocks_around(repeated, ast.For, ast.While) if each.has(self._last_commit))
        loop = next(loops, None)
        entrance = next(filter(loop.has, self._first_visits)) if loop else repeated
        visit = self._first_visits[entrance]
        changes = list(self._changes)[: visit.changes]
        # The last draws may be the loop's own. They are if it draws as much again, if `restore` has said so,
        # or if no other statement lies between.
        is_at_header = loop is not None and loop.has_in_header(entrance) and len(entrance) == len(loop.calls) + 1
        places = list(self._first_visits)
        is_adjacent = loop is not None and any(map(loop.follows, places[: places.index(entrance)][-1:]))
        if is_at_header or not (self._follows_restore or (is_adjacent and visit.draws.keys() <= repeated_draws.keys())):
            changes += (
                Change(name, entrance, True) for name, n in visit.draws.items() if n != repeated_draws.get(name)
            )
        return [each for each in changes if not self._is_guarded(each.place, entrance)]

    def _is_guarded(self, place: Place, entrance: Place) -> bool:
        """Whether `State` decides if the program comes there, as under `if state.batch == 0`."""
        return any(
            each.has_in_body(place) and not each.has(entrance) and any(map(each.has_in_header, self._first_visits))
            for each in blocks_around(place, ast.If)
        )
