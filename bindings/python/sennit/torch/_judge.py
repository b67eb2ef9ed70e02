"""Refuses a change that a call of `train` would repeat or leave out if it went on from a commit."""

from __future__ import annotations

import ast
import types
from collections.abc import Callable, Iterator
from typing import Any

from ._blame import names_in, parts_run_by, plainly_changes, suspects_between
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

_REPEATED = f"""`train` changes {{}} on its way to a commit, {{}}. After a failure it would do so again, and end with \
other weights than a run without one. {REMEDY_BEFORE}"""

_LEFT_OUT = f"""`train` changes {{}} after a commit, {{}}. After a failure it would leave that out, and end with \
other weights than a run without one. {REMEDY_AFTER}"""


class Judge:
    """A statement is blamed only if no harmless one can have made the change, or if it plainly makes one."""

    def __init__(self, watched: Watched, state: dict[str, Any], frames: Callable[[], list[types.FrameType]]) -> None:
        self._watched, self._state, self._frames = watched, state, frames
        self._plain: dict[tuple[Change, Place], bool] = {}  # What `plainly_changes` has said.
        self._left_out: dict[Route, set[str]] = {}
        self.restored_at: Place = ()  # Where `state.restore()` has undone all that came before.
        self.spoilt: dict[str, str] = {}  # The generators that a failure would move, and the refusal if training draws.
        self.refusal: str | None = None

    def refuse(self, refusal: str | None) -> None:
        self.refusal = self.refusal or refusal

    def note_repeat(self, path: str, place: Place) -> None:
        self.spoilt[path] = _REPEATED.format(self._watched.name_of(path), f"before {describe(place)}")
        self.refuse(None if path in self._watched.generators else self.spoilt[path])

    def judge(self, change: Change, reads: Reads, route: Route, last: Route) -> None:
        """The change lies between the commits of these two routes."""
        if not route.commit and change.path in self._watched.generators and (change.is_seed or not change.start):
            return self.note_repeat(change.path, change.end)  # Without source, this may lie before the loop.
        suspects, faults = suspects_between(change.start, change.end), {}
        for place in suspects:
            enters_loop = change.start < place == change.end == route.rejoins
            if place < route.rejoins or enters_loop or (place < route.drops and not change.is_in_fetch):
                is_undone = place <= self.restored_at and change.end[: len(place)] != place
                if not (is_undone or reads.may_pass_by(place, route, self._state)):
                    faults[place] = _REPEATED
            elif change.is_early and last.leaves_out(place) and (place < last.round_end or not reads.is_guarded(place)):
                faults[place] = _LEFT_OUT
        knows_modes = change.start == last.commit == route.commit
        plain = [each for each in suspects if faults and self._is_plain(change, each, suspects[each], knows_modes)]
        blamed = [each for each in plain if each in faults] or (list(faults) if len(faults) == len(suspects) else [])
        if change.path not in self._watched.generators and set(plain) - faults.keys():
            return
        is_draw = change.path in self._watched.generators and not change.is_seed
        if blamed:
            where = f"{'at' if plain or len(blamed) == 1 else 'at or after'} {describe(place := min(blamed))}"
            refusal, is_repeated = (
                faults[place].format(self._watched.name_of(change.path), where),
                faults[place] is _REPEATED,
            )
            if change.path in self._watched.generators:
                self.spoilt[change.path] = refusal
                # The program may keep what it draws before a loop, and it seeds after a commit for the next step.
                self.refuse(refusal if is_repeated == is_draw else None)
            elif plain or not is_repeated:  # To set a learning rate again does no harm.
                self.refuse(refusal)
        if is_draw and (not faults or set(plain) - faults.keys()):
            self.refuse(self.spoilt.get(change.path))

    def attributes_left_out(self, route: Route) -> set[str]:
        """Those that the statements name which this commit's route leaves out."""
        if route not in self._left_out:
            rest = statements_between(route.commit, route.outer_end).items()
            parts = (
                each for place, node in rest if route.leaves_out(place) for each, _ in self._parts(place, node, ())
            )
            self._left_out[route] = {each.attr for each in parts if isinstance(each, ast.Attribute)}
        return self._left_out[route]

    def _is_plain(self, change: Change, place: Place, statement: Any, knows_modes: bool) -> bool:
        if (change, place) not in self._plain:
            parts, target = self._parts(place, statement, change.start + change.end), self._watched.at(change.path)
            self._plain[change, place] = any(plainly_changes(*each, target, knows_modes) for each in parts)
        return self._plain[change, place]

    def _parts(self, place: Place, statement: Any, known: Place) -> Iterator[tuple[Any, dict[str, Any]]]:
        here, depth = place_of(frames := self._frames()), len(place) - 1
        is_running = here[:depth] == place[:depth] and len(here) > depth and here[depth][0] == place[depth][0]
        names = names_in(frames[depth]) if is_running else frames[-1].f_globals
        return parts_run_by(statement, names, {checksum for checksum, _ in known})
