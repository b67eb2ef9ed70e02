"""Refuses a change that a call of `train` would repeat or leave out if it went on from a commit."""

from __future__ import annotations

import ast
import functools
import types
from collections.abc import Callable, Iterable, Iterator
from typing import Any

import torch

from ._blame import names_in, parts_run_by, suspects_between
from ._effects import may_change, plainly_changes
from ._route import Reads, Route
from ._source import Place, describe, place_of, statements_between
from ._trail import Change, Watched

REMEDY_BEFORE = """Add this line after the preparations of `train`, just before its loop:

    state.restore()

Put what must happen only once, as between two loops or when an epoch begins, under a condition on `State`:

    if state.batch == 0:

Draw what each epoch needs, such as its order, from a generator that is not in `State`, and seed that for the epoch:

    generator = torch.Generator().manual_seed(state.epoch * dist.get_world_size() + dist.get_rank())"""

REMEDY_AFTER = """Move this line to the end of the loop's round, after any validation and any scheduler's step:

    state.commit()"""

REPEATED = f"""`train` changes {{}} on its way to a commit, {{}}. After a failure it would do so again, and end with \
other weights than a run without one. {REMEDY_BEFORE}"""

LEFT_OUT = f"""`train` changes {{}} after a commit, {{}}. After a failure it would leave that out, and end with \
other weights than a run without one. {REMEDY_AFTER}"""


class Judge:
    """A statement is blamed if no harmless one can have made the change, or if it plainly makes one. One that calls
    unknown code stays in doubt."""

    def __init__(self, watched: Watched, state: dict[str, Any], frames: Callable[[], list[types.FrameType]]) -> None:
        self._watched, self._state, self._frames = watched, state, frames
        self._found: dict[tuple[str, Change], set[Place]] = {}
        self._doubts: dict[tuple[str, Place], str] = {}  # By a generator, and the place before which it has moved.
        self._left_out: dict[Route, set[str]] = {}
        self.restored_at: Place = ()  # Where `state.restore()` has undone all that came before.
        self.spoilt: dict[str, str] = {}  # The generators that a failure would move, and the refusal if training draws.
        self.refusal: str | None = None

    def refuse(self, refusal: str | None) -> None:
        self.refusal = self.refusal or refusal or None

    def note_repeat(self, path: str, place: Place) -> None:
        self.spoilt[path] = REPEATED.format(self._watched.name_of(path), f"before {describe(place)}")
        self.refuse(None if path in self._watched.generators else self.spoilt[path])

    def refuse_left_out(self, what: str, place: Place) -> None:
        self.refuse(LEFT_OUT.format(what, f"at {describe(place)}"))

    def judge(self, change: Change, reads: Reads, route: Route, last: Route) -> None:
        """The change lies between the commits of these two routes."""
        if not route.commit and change.path in self._watched.generators and (change.is_seed or not change.start):
            return self.note_repeat(change.path, change.end)  # Without source, this may lie before the loop.
        suspects = suspects_between(change.start, change.end)
        faults = self.faults(suspects, change, reads, route, last)
        is_plain = functools.partial(plainly_changes, knows_modes=change.start == last.commit == route.commit)
        plain = self._those_that("plainly", is_plain, change) if faults else set()
        blamed = plain & faults.keys() or (set(faults) if len(faults) == len(suspects) else set())
        # An outer loop's statements are on the way only if it has come round too, which is not known.
        sure = {each for each in faults if change.start < change.end or last.commit < each < last.round_end}
        possible = self._those_that("possibly", may_change, change) if sure and not blamed else set()
        place = min(blamed or possible & sure, default=())
        refusal = (
            faults[place].format(self._watched.name_of(change.path), f"at or after {describe(place)}") if place else ""
        )
        is_repeated = faults.get(place) is REPEATED
        if change.start == change.end and isinstance(self._watched.at(change.path), torch.optim.Optimizer):
            optimizers = (each for each in self._state.values() if isinstance(each, torch.optim.Optimizer))
            self.refuse(refusal if any(each.state for each in optimizers) else None)  # One has been replaced.
        elif change.path not in self._watched.generators:
            if not (plain | possible) - faults.keys() and (plain or not is_repeated):  # A rate may well be set again.
                self.refuse(refusal)
        elif blamed:
            self.spoilt[change.path] = self._doubts[change.path, change.end] = refusal
            # The program may keep what it draws before a loop, and it seeds after a commit for the next step.
            self.refuse(refusal if is_repeated != change.is_seed or plain - faults.keys() else None)
        elif refusal:
            self._doubts[change.path, change.end] = refusal.replace("changes", "seems to change", 1)
        elif not change.is_seed:
            self.refuse(self.spoilt.get(change.path))

    def settle_doubts(self, amounts: dict[tuple[str, Place], set[object]]) -> None:
        """A suspect is cleared if as much is drawn without it. If something is drawn either way, the step draws."""
        for (path, place), refusal in self._doubts.items():
            if len(drawn := amounts.get((path, place), ())) > 1:
                self.spoilt[path] = refusal
                self.refuse(refusal if all(drawn) else None)

    def faults(
        self, suspects: Iterable[Place], change: Change, reads: Reads, route: Route, last: Route
    ) -> dict[Place, str]:
        """Those of the suspects that a resumed call would repeat or leave out."""
        faults = {}
        for place in suspects:
            is_loaders = change.is_in_fetch and place[: len(route.rejoins)] == route.rejoins
            enters_loop = change.start < place == change.end == route.rejoins
            if place < route.rejoins or enters_loop or (place < route.drops and not is_loaders):
                is_undone = place <= self.restored_at and change.end[: len(place)] != place
                is_undone |= place < route.entrance and reads.sees(route) and self._is_reloaded(change)
                if not (is_undone or reads.may_pass_by(place, route, self._state)):
                    faults[place] = REPEATED
            elif change.is_early and last.leaves_out(place) and (place < last.round_end or not reads.is_guarded(place)):
                faults[place] = LEFT_OUT
        return faults

    def _is_reloaded(self, change: Change) -> bool:
        """Not a new optimizer, which the program may also know by another name."""
        return change.path not in self._watched.generators and change.start != change.end

    def attributes_left_out(self, route: Route) -> set[str]:
        """Those that the statements name which this commit's route leaves out."""
        if route not in self._left_out:
            rest = statements_between(route.commit, route.outer_end).items()
            parts = (each for place, node in rest if route.leaves_out(place) for each, _ in self.parts(place, node, ()))
            self._left_out[route] = {each.attr for each in parts if isinstance(each, ast.Attribute)}
        return self._left_out[route]

    def _those_that(self, how: str, changes: Callable[..., bool], change: Change) -> set[Place]:
        if (how, change) not in self._found:
            suspects, target = suspects_between(change.start, change.end).items(), self._watched.at(change.path)
            parts = (
                (place, each) for place, node in suspects for each in self.parts(place, node, change.start + change.end)
            )
            self._found[how, change] = {place for place, each in parts if changes(*each, target)}
        return self._found[how, change]

    def parts(self, place: Place, statement: Any, known: Place) -> Iterator[tuple[Any, dict[str, Any]]]:
        here, depth = place_of(frames := self._frames()), len(place) - 1
        is_running = here[:depth] == place[:depth] and len(here) > depth and here[depth][0] == place[depth][0]
        names = names_in(frames[depth]) if is_running else frames[-1].f_globals if frames else {}
        return parts_run_by(statement, names, {checksum for checksum, _ in known})
