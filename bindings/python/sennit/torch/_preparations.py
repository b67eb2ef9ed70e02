"""Gives the preparations of every call of `train` the random numbers that the first call got. They end at
`state.restore()`, or else where the loop's header reads `State`. From there on, generators are as they were committed.
"""

from __future__ import annotations

from typing import Any

from ._blame import is_renewed_in_loop, suspects_between
from ._generators import differ
from ._judge import Judge
from ._route import Route
from ._source import Place
from ._trail import Trail, Watched


class Preparations:
    def __init__(self, watched: Watched, trail: Trail, judge: Judge) -> None:
        self._watched, self._trail, self._judge = watched, trail, judge
        self._entered: dict[str, Any] = {}  # The generators' states when this call began.
        self._arrivals: dict[Place, Any] | None = {}  # Their first states at each place, until a first call commits.
        # These two have the generators that the first call has changed.
        self.before_restore: dict[str, Any] = {}  # Their states when it began.
        self.before_loop: dict[str, Any] = {}  # Their states when it began, and when it came to its loop.
        self.awaits_restore = False
        self.has_drawn_otherwise = False  # Whether this call has got numbers that the first has not.

    def resume(self, before_restore: dict[str, Any], before_loop: dict[str, Any]) -> None:
        self.before_restore, self.before_loop = (
            {path: each for path, each in states.items() if path in self._watched.generators}
            for states in (before_restore, before_loop)
        )
        self.awaits_restore, self._arrivals = bool(self.before_restore), None

    def begin(self) -> None:
        for path, state in ({path: each[0] for path, each in self.before_loop.items()} | self.before_restore).items():
            self._trail.put_back(path, state)
        self._entered = dict(self._trail.states)

    def note_arrival(self) -> None:
        if self._arrivals is not None:
            self._arrivals.setdefault(self._trail.place, dict(self._trail.states))

    def end_at_restore(self) -> None:
        now = self._watched.states()
        for path in self._watched.generators.keys() & self._entered:
            self.before_restore |= {path: self._entered[path]} if differ(self._entered[path], now[path]) else {}
        self.awaits_restore, self.before_loop, self._arrivals = False, {}, None

    def end_at_loop(self, route: Route, in_use: set[str]) -> None:
        """For a resumed call. It is too late for the generators `in_use`, from which the loop may have drawn."""
        for path in self._watched.generators:
            changes = self._trail.changes_of(path)
            if path in in_use:
                if path in self.before_loop or any(each.end < route.entrance for each in changes):
                    self._judge.note_repeat(path, self._trail.place)
                continue
            if path in self.before_loop:
                self.has_drawn_otherwise |= bool(changes) and differ(
                    self.before_loop[path][1], self._trail.states[path]
                )
            else:
                self.has_drawn_otherwise |= not all(each.is_seed for each in changes)
            self._trail.put_back(path, self._trail.committed[path])

    def settle(self, route: Route) -> None:
        """Takes the changes off the trail that do no harm to a call that goes on from this commit."""
        is_seen = self._trail.reads.sees(route)
        for change in [each for each in self._trail.changes if is_seen and each.start < route.entrance >= each.end]:
            is_kept = not is_renewed_in_loop(suspects_between(change.start, change.end).values(), route.commit)
            if self._arrivals and (path := change.path) in self._watched.generators and is_kept:
                self.before_loop[path] = self._entered[path], self._arrivals[route.entrance][path]
                del self._trail.changes[change]
            elif change.is_seed:
                del self._trail.changes[change]
        for path in () if is_seen else self.before_loop:
            self._judge.note_repeat(path, route.entrance)
        self._arrivals = None
