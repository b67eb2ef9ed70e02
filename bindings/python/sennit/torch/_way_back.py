"""Keeps the random numbers right while `train` makes its *way back* from its first line to the last commit.

Before `state.restore()`, every call of `train` gets the random numbers that the first got. A draw between there and the
loop would be made once more after each failure, and so is refused as soon as the loop has come round.
"""

from __future__ import annotations

import contextlib
import functools
import random
import threading
from collections.abc import Callable, Iterator
from typing import Any

import numpy as np
import torch
from torch.utils.data import DataLoader
from torch.utils.data.dataloader import _BaseDataLoaderIter

from .. import _values
from ._generators import amount_between, differ, global_generators, has_new_seed
from ._kinds import GENERATOR
from ._skipped_batches import SkippedBatches
from ._source import Place, here
from ._trail import Change, Trail
from ._wrappers import replaced

_BEFORE_THE_LOOP = """`train` {} before its loop, by line {} of {}. After a failure it would do so again, and get \
other random numbers than a run without one. Add this line after its preparations, just before the loop:

    state.restore()

Draw what each epoch needs, such as its order, from a generator that is not in `State`, and seed that for the epoch:

    generator = torch.Generator().manual_seed(state.epoch * dist.get_world_size() + dist.get_rank())"""

_NOT_RESTORED = "`train` called `state.restore()` before the last commit, and so must whenever it goes on from that"


class WayBack:
    """Serves one call of `train`. `generators` are those that commits restore, by their paths."""

    def __init__(self, generators: dict[str, Any]) -> None:
        self._generators = generators
        self._paths = {id(each): path for path, each in generators.items()}
        self._thread: int | None = None  # That of `train`, while it runs.
        self._trail: Trail | None = Trail(follows_restore=False)  # None once any call's loop has come round.
        self._seen: dict[str, Any] = {}  # The generators' states when they were last looked at.
        self._entered: dict[str, Any] = {}  # Their states when this call began.
        self._first: dict[str, Any] = {}  # When the first call began, for those that it changed before `restore`.
        self._awaits_restore = False  # Whether they have been given those, in place of the commit's.
        self._seeded: set[str] = set()  # Those that have been seeded since the last commit.
        self._refusals: dict[str, str] = {}  # For each that the way back moves, what to say if the loop draws from it.
        self._refusal: str | None = None
        self.skipped = SkippedBatches()

    def record(self) -> bytearray:
        return _values.dumps((self._trail is None, self._first, self._refusals, self.skipped.positions()))

    def resume(self, record: Any, is_own: bool, is_of_this_job: bool) -> None:
        is_checked, first, refusals, positions = _values.loads(record)
        self._trail = None if is_checked else self._trail
        self._refusals = refusals if is_of_this_job else {}  # The program may have been mended since.
        self.skipped.expect(positions)
        self._first = {path: state for path, state in first.items() if is_own and path in self._generators}
        self._awaits_restore = bool(self._first)
        for path, state in self._first.items():
            GENERATOR.put(self._generators[path], state)

    @contextlib.contextmanager
    def watching(self) -> Iterator[None]:
        fetch = _BaseDataLoaderIter.__next__

        def note_fetch(iterator: Any) -> Any:
            self.note()
            return self.skipped.fetch(iterator, fetch)

        self._thread, self._entered = threading.get_ident(), self._states()
        self._seen = dict(self._entered)
        seeders = (torch, "manual_seed"), (random, "seed"), (np.random, "seed")
        with contextlib.ExitStack() as stack:
            for (owner, name), generator in zip(seeders, global_generators()):
                stack.enter_context(replaced(owner, name, self._moving(getattr(owner, name), generator, seeds=True)))
            # `LostState` knows whether anything depends on what a loader draws as it starts.
            iterate = self._moving(DataLoader.__iter__, torch.default_generator, seeds=False)
            stack.enter_context(replaced(DataLoader, "__iter__", iterate))
            stack.enter_context(replaced(_BaseDataLoaderIter, "__next__", note_fetch))
            yield

    def note(self) -> None:
        """Call wherever `train` is seen."""
        if self._trail is None or self._thread != threading.get_ident():
            return
        if (changes := self._trail.visit(here(), self._take_draws())) is None:
            return
        self._trail = None
        self._refusals = {each.generator: self._refusal_of(each) for each in reversed(changes)}
        self._refusal = next((self._refusal_of(each) for each in changes if each.is_draw), None)
        if self._refusal:
            raise RuntimeError(self._refusal)

    def check_commit(self) -> None:
        if self._awaits_restore:
            raise RuntimeError(_NOT_RESTORED)
        self.note()
        self._take_draws()
        if self._refusal:
            raise RuntimeError(self._refusal)
        if self._trail is not None:
            self._trail.count_commit(here())
        self._seeded.clear()
        self.skipped.expect([])

    @contextlib.contextmanager
    def restoring(self) -> Iterator[None]:
        """Goes round `state.restore()`, where the way back begins anew."""
        now = self._states()
        self._first |= {path: each for path, each in self._entered.items() if differ(each, now[path])}
        yield
        self._awaits_restore, self._seen, self._seeded = False, self._states(), set()
        self._trail = self._trail and Trail(follows_restore=True)
        self.skipped.forget_draws()

    def _states(self) -> dict[str, Any]:
        return {path: GENERATOR.read(each) for path, each in self._generators.items()}

    def _take_draws(self) -> dict[str, Any]:
        """How much has been drawn since the last look from each generator whose committed state still mattered."""
        draws = {}
        for path in self._seen if self._trail else self._refusals.keys() & self._seen:
            before, after = self._seen[path], GENERATOR.read(self._generators[path])
            self._seen[path] = after
            if has_new_seed(before, after):
                self._seeded.add(path)
                self._add_move(path, here())
            elif path not in self._seeded and differ(before, after):
                draws[path] = amount_between(before, after)
                self._refusal = self._refusal or self._refusals.get(path)
        return draws

    def _moving(self, call: Callable[..., Any], generator: Any, seeds: bool) -> Callable[..., Any]:
        """Wraps a call that changes a generator, but gives the program none of its numbers."""
        path = self._paths[id(generator)]

        @functools.wraps(call)
        def move(*arguments: Any, **keywords: Any) -> Any:
            if self._thread != threading.get_ident() or not (self._trail or path in self._refusals):
                return call(*arguments, **keywords)
            self.note()
            self._take_draws()
            result = call(*arguments, **keywords)
            before, self._seen[path] = self._seen[path], GENERATOR.read(generator)
            if seeds:
                self._seeded.add(path)
            if seeds or differ(before, self._seen[path]):
                self._add_move(path, here())
            return result

        return move

    def _add_move(self, path: str, place: Place) -> None:
        if self._trail is not None:
            self._trail.add(Change(path, place, is_draw=False))

    def _refusal_of(self, change: Change) -> str:
        names = dict(zip(map(id, global_generators()), ("torch's", "Python's", "NumPy's")))
        owner = names.get(id(self._generators[change.generator]))
        generator = f"{owner} global generator" if owner else f"`{change.generator}`"
        file, line = change.place[-1]
        return _BEFORE_THE_LOOP.format(
            f"{'seems to draw from' if change.is_draw else 'changes'} {generator}", line, file
        )
