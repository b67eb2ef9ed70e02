"""A survivor has usually begun the step after the last commit before it learns of a failure. When it tries that step
again, it can tell whether it starts from the same state, whatever the program's source looks like."""

from __future__ import annotations

import warnings
from collections.abc import Callable
from typing import Any, NamedTuple

import torch

from ._blame import suspects_between
from ._generators import differ
from ._judge import REMEDY_AFTER, REMEDY_BEFORE, Judge
from ._route import Route
from ._source import Place
from ._trail import Change, Trail, Watched, sample_of

_OTHER_STEP = f"""`train` has gone on from the last commit, but has not come to its next step with {{}} as before the \
failure. So it has left out something that follows the commit, or repeated something that precedes it. {REMEDY_AFTER}

{REMEDY_BEFORE}"""

_OTHER_HOOKS = """a failure removes the hooks of `train`, which had {} then, and has gone on with {}. Register each in \
every call of `train`, before the loop, and let it ask `State` whether to act:

    model.register_forward_hook(lambda *arguments: hook(*arguments) if state.step >= first_step else None)"""

_OTHER_LOSS = """the step after the last commit has another loss or rate than before the failure. Unless that is \
meant, it depends on a variable that `State` does not hold, and that has therefore not been taken back"""


class _Try(NamedTuple):
    """What a rank held when it first trained after a commit, or when a failure interrupted it on its way there."""

    counters: dict[str, Any]  # They tell the step from others.
    place: Place  # That of the interruption.
    states: dict[str, Any]
    marks: dict[str, str]
    hooks: list[str]  # Those that `train` has registered and that return a value.
    loss: str
    doubtful: set[str]  # The paths of what has changed where a resumed call may differ from an unbroken one.


class Tries:
    """Serves all calls of `train` in one process."""

    def __init__(self) -> None:
        self._tries: dict[int, _Try] = {}  # By the number of their commit. A failure may lead back to the last but one.
        self._membership: Any = None
        self.refusal: str | None = None  # Of what an earlier call has changed after its last commit.
        self.loaders: dict[Any, tuple[Any, Any]] = {}  # The generators within loaders, and how those have left them.

    def begin_call(self, membership: Any) -> None:
        """A job whose ranks have changed computes something else."""
        if membership != self._membership:
            self._tries, self._membership = {}, membership
            self.loaders.clear()

    def go_back(self, commit: int) -> _Try | None:
        self._tries = {number: each for number, each in self._tries.items() if number == commit}
        return self._tries.get(commit)

    def add(self, commit: int, latest: _Try) -> None:
        self._tries = {commit: latest} | {number: each for number, each in self._tries.items() if number >= commit - 1}


class SecondTry:
    """Serves one call of `train`. `hooks` names those of its hooks that return a value."""

    def __init__(self, tries: Tries, watched: Watched, trail: Trail, judge: Judge, hooks: Callable[[], list[str]]):
        self._tries, self._watched, self._trail, self._judge, self.hooks = tries, watched, trail, judge, hooks
        self.first: _Try | None = None  # Until the second.
        self.committed: dict[str, str] = {}  # The marks when a resumed call began.
        self.changed_early: set[str] | None = None  # Those that had changed when it came to the loop that trains.
        self.lasting_hooks: tuple[str, ...] = ()  # Those of the commit, if the loop removes none.
        self.has_drawn = False  # Whether it has got numbers on its way there that the first call has not.

    def changed_marks(self) -> set[str]:
        return {path for path, _ in self.committed.items() - self._watched.all_marks().items()}

    def is_due(self, counters: dict[str, Any], place: Place = ()) -> bool:
        return self.first is not None and (self.first.counters, self.first.place) == (counters, place)

    def note(
        self, commit: int, route: Route, counters: dict[str, Any], place: Place, loss: torch.Tensor | None
    ) -> None:
        watched, trail = self._watched, self._trail
        doubtful = {each.path for each in trail.changes if self._is_doubtful(each, route, commit)}
        doubtful.update(self.changed_early or (), watched.tensors if route.drops else ())
        doubtful.update([watched.path_of(torch.default_generator)] if trail.has_loaders_seed else ())
        latest = _Try(counters, place, dict(trail.states), watched.all_marks(), self.hooks(), sample_of(loss), doubtful)
        self._tries.add(commit, latest)
        if not place:
            if set(self.lasting_hooks) - set(latest.hooks) and not self.is_due(counters):
                self._judge.refuse(_OTHER_HOOKS.format(list(self.lasting_hooks), latest.hooks))
            self.lasting_hooks = ()
        if self.first and self.is_due(counters, place):
            self._compare(self.first, latest)
            self.first = None

    def _is_doubtful(self, change: Change, route: Route, commit: int) -> bool:
        if change.is_seed != self._trail.is_seeded(change.path):
            return False
        if not route.commit:  # There has been none, or the program has no source.
            return commit > 0
        if change.is_in_fetch and not change.is_seed and route.rejoins <= change.end < route.commit:
            return False
        return not all(map(route.is_in_step, suspects_between(change.start, change.end)))

    def _compare(self, first: _Try, second: _Try) -> None:
        """What both have changed within the step may depend on a clock or a stream of data, and so proves nothing."""
        doubtful, has_other_loss, judge = first.doubtful | second.doubtful, first.loss != second.loss, self._judge
        for path, mark in self.committed.items():
            marks, is_trained = {first.marks.get(path), second.marks.get(path)}, self._watched.is_trained(path)
            # The step may yet set the rest, and the mode of a module that it does not use is no matter.
            matters = is_trained or (has_other_loss if path.endswith(".training") else not first.place)
            if matters and len(marks) > 1 and (mark in marks or path in doubtful):
                judge.refuse(_OTHER_STEP.format(self._watched.name_of(path)))
        for path in sorted(doubtful & self._watched.generators.keys() & first.states.keys()):
            if differ(first.states[path], second.states[path]):
                judge.spoilt[path] = _OTHER_STEP.format(self._watched.name_of(path))
                judge.refuse(judge.spoilt[path] if has_other_loss else None)
        if first.hooks != second.hooks and not first.place:
            judge.refuse(_OTHER_HOOKS.format(first.hooks, second.hooks))
        if has_other_loss and self.has_drawn:
            judge.refuse(_OTHER_STEP.format("what it has drawn on its way there"))
        has_other_rate = any(first.marks.get(path) != second.marks[path] for path in self._watched.optimizers)
        if (has_other_loss or (has_other_rate and not first.place)) and not judge.refusal:
            warnings.warn(_OTHER_LOSS, RuntimeWarning, stacklevel=1)
