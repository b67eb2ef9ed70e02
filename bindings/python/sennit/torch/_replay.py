"""Finds out from where a new call of `train` repeats an interrupted step exactly.

What a loop changes between its top and its first `forward` may be changed again by a new call, as a count is, or not, as a note of
the position is, or the end of an epoch that a used-up loader has set off. Only running it tells. A call has started from the right state
if it comes to its first `forward` with the state that the interrupted one had there. Otherwise all ranks start once more.
"""

from __future__ import annotations

import collections
import contextlib
import hashlib
import logging
from typing import Any

import numpy as np
import torch
from torch.nn.parameter import is_lazy

from .. import _values
from ..errors import Error
from ..job import Job
from ._channel import STORE_TAGS
from ._parameters import is_in_place, modules_in, parameters_in
from ._snapshot import Snapshot
from ._state import State, switches_of
from ._tensors import Flat

_SIMPLE = {int, float, complex, str, bool, bytes, type(None)}
_VERDICT_TAG = STORE_TAGS[-1]  # A surviving job has no store.


class WrongStart(BaseException):
    """Ends a call of `train`. A loop's `except Exception` lets it pass."""


class Verdict:
    """The leader's word that the start is right. Nobody waits for it, since the leader may need the others to come to its check."""

    def __init__(self, job: Job, leader: int):
        self._job = job
        self._receive = None if job.rank == leader else job.receive(leader, _VERDICT_TAG, bytearray())

    def give(self) -> None:
        with contextlib.suppress(Error):  # The loop learns of a failure where it communicates itself.
            for rank in range(self._job.size):
                if rank != self._job.rank:
                    self._job.inject(rank, _VERDICT_TAG, b"")

    def has_come(self) -> bool:
        try:
            return self._receive is not None and self._receive.done() and self._receive.wait().ok
        except Error:
            return False


class Replay:
    """Only the rank that gives its state to the others has an open one. The others keep a spare until its verdict, in case it is lost."""

    def __init__(self, state: State, allow_pickle: bool = False):
        self._state, self._allow_pickle = state, allow_pickle
        self._starts: list[Snapshot | np.ndarray] = []  # The first is being tried. The last is taken unchecked.
        self._goal: dict[str, bytes] = {}
        self._place: str | None = None  # That of the `forward` at which the goal was taken.
        self._reached: dict[str, bytes] = {}  # What is to be compared with the goal.
        self._missed: set[str] = set()  # The parts that differed from it after the first start.
        self._missed_elsewhere = False  # Whether another rank found that. Here more may differ with any start, such as what was not copied.
        self.has_failed = False  # Whether the present call of `train` has gone astray.
        self.has_lead = False  # Whether the others have this rank's state, and it may be wrong. This rank must then give it again.
        self.spare: tuple[np.ndarray, np.ndarray] | None = None  # The state that this rank was given, and what `pack` gave with it.
        self.verdict: Verdict | None = None  # On the state that was last given.

    @property
    def is_open(self) -> bool:
        return bool(self._starts)

    def begin(self, at_forward: Snapshot, at_top: Snapshot | None, is_doubtful: bool, place: str | None, has_trained: bool) -> None:
        """A top that `is_doubtful` is gone back to only if the other start fails. Unless the step `has_trained`, its modes may be a validation's."""
        self._starts, self._place = [at_forward], place
        if at_top is not None and at_top.structure == at_forward.structure:  # A new layer or group of parameters cannot be taken back.
            at_forward.restore()
            self._goal, self._missed, self._missed_elsewhere = _digests_of(self._state, has_trained), set(), False
            with contextlib.suppress(Exception):  # Nor can what an object of the program's own refuses to load.
                at_top.restore()
                differing = {part for part, _ in _digests_of(self._state, has_trained).items() ^ self._goal.items()}
                if not differing:
                    self._starts = [at_forward if is_doubtful else at_top]
                else:
                    if all(part.endswith(".modes") for part in differing):  # Then no other difference speaks for the second start.
                        self._goal = {part: digest for part, digest in self._goal.items() if part in differing}
                    self._starts = [at_forward, at_top, at_forward] if is_doubtful else [at_top, at_forward, at_top]

    def restore(self) -> None:
        if self.has_failed:
            del self._starts[0]
        self.has_failed, self._reached = False, {}
        if self._starts:
            self._starts[0] = self._enter(self._starts[0])
        if len(self._starts) == 1:
            self._starts = []

    def pack(self) -> np.ndarray:
        """What another rank needs, beside the present state, to make the check in place of this one. Empty if there is none to make."""
        if not self._starts:
            return np.empty(0, np.uint8)
        if isinstance(second := self._starts[1], Snapshot):
            second.restore()
            second = self._state._save(self._allow_pickle, has_trained=True)
            self._enter(self._starts[0])
        return np.frombuffer(_values.dumps((second, self._goal, self._place, self._missed)), np.uint8)

    def take_lead(self) -> None:
        """This rank is to give the state. If it has a spare, then its own snapshots may stem from a wrong start."""
        if self.spare is not None:
            (given, packed), self.spare = self.spare, None
            second, self._goal, self._place, self._missed = _values.loads(packed.data)
            self._missed_elsewhere = bool(self._missed)
            first = self._enter(given)
            self._starts = [first, second] if self._missed else [first, second, first]
        self.has_lead = self.is_open

    def _enter(self, start: Snapshot | np.ndarray) -> Snapshot:
        """Another rank's start is loaded only once it is needed, since it may hold an object that this rank has yet to make."""
        if isinstance(start, Snapshot):
            start.restore()
            return start
        self._state._load(start, self._allow_pickle)
        return Snapshot(self._state, list(parameters_in(vars(self._state)).values()), self._allow_pickle)

    def note_forward(self, place: str) -> None:
        """One at another place may only try the model out before the loop. It counts if none follows at the right place."""
        if self._starts and (place == self._place or not self._reached):
            self._reached = _digests_of(self._state)
        if self.has_failed or self._place in (None, place):
            self.check()

    def note_backward(self) -> None:
        """One that follows a `forward` at another place may only be a warm-up. Then the check waits for the right place, or the count."""
        if self.has_failed or not self._reached:
            self.check()

    def check(self) -> None:
        """`train` has come to the step's first `forward` or `backward`, or has returned."""
        if self._starts and not self.has_failed:
            reached = self._reached or _digests_of(self._state)
            added = reached.keys() & vars(self._state) if "step" in self._goal else set()
            missed = {name for name in self._goal.keys() | added if reached.get(name) != self._goal.get(name)}
            if self._missed_elsewhere:
                self.has_failed = missed > self._missed
            else:
                is_nearer = missed < self._missed or _attributes_of(missed) < _attributes_of(self._missed)
                self.has_failed = bool(missed) and not is_nearer  # No start brings back a note of the time, say.
            if missed and self._missed:
                logging.getLogger("sennit").warning("step %d may not be repeated exactly: at its first `forward`, the state differs in %s",
                                                    self._state.step, ", ".join(sorted(_attributes_of(self._missed if self.has_failed else missed))))
            self._missed = self._missed or missed
        if self.has_failed:
            raise WrongStart
        self._accept()

    def note_count(self) -> None:
        """A step that trains nothing gives nothing to check. But if the first start has trained, then this one is wrong."""
        self.drop_needless_spare()
        if self._reached:
            self.check()
        if self._starts and self._missed:
            self.has_failed = True
            raise WrongStart
        self._accept()

    def drop_needless_spare(self) -> None:
        if self.verdict is not None and self.verdict.has_come():
            self.spare = self.verdict = None

    def _accept(self) -> None:
        if self._starts and self.verdict is not None:
            self.verdict.give()
        self.close()

    def close(self) -> None:
        self._starts, self._reached, self.has_lead = [], {}, False


def _attributes_of(parts: set[str]) -> set[str]:
    return {part.partition(".")[0] for part in parts}


def _digests_of(state: State, with_modes: bool = True) -> dict[str, bytes]:
    modes = {f"{name}.modes": [[*switches_of(each).values()] for each in modules_in(value)] for name, value in vars(state).items() if with_modes}
    return {part: digest for name, value in {**vars(state), **modes}.items() for part, digest in _digests_in(name, value).items()}


def _digests_in(name: str, attribute: object) -> dict[str, bytes]:
    """Of the values, which stay the same when the state is passed on. Shared parts need not stay shared.

    Each named part has its own, so that a note of the time does not hide a count beside it."""
    digests = collections.defaultdict(hashlib.sha256, {name: hashlib.sha256()})
    unread: list[tuple[str, Any]] = [(name, attribute)]
    seen: dict[int, Any] = {}
    while unread:
        owner, value = unread.pop()
        digest = digests[owner]
        with contextlib.suppress(Exception):  # What cannot be read could not be passed on either.
            if type(value) in _SIMPLE:
                digest.update(f"{value!r},".encode())
            elif isinstance(value, torch.Tensor):
                if not is_lazy(value):
                    digest.update(Flat([value], read=True).array.view(np.uint8).data)
            elif isinstance(value, np.ndarray):
                digest.update(value.tobytes())
            elif id(value) not in seen:
                parts = _parts_of(value)
                if not _SIMPLE.issuperset(map(type, parts)):  # Such as `betas`, which an optimizer's groups share.
                    seen[id(value)] = value
                owners = [f"{name}.{key}" if type(key) is str else owner for key in value] if isinstance(value, dict) else []
                unread += zip([owner] * (len(parts) + 1 - len(owners)) + owners, [len(parts), *parts])
    return {part: digest.digest() for part, digest in digests.items()}


def _parts_of(value: Any) -> list[Any]:
    if is_in_place(value):
        return [value.state_dict()]
    if isinstance(value, dict):
        return [*value, *value.values()]
    if isinstance(value, (set, frozenset)):
        return sorted(value, key=repr)
    return list(value if isinstance(value, (list, tuple, collections.deque)) else value.__reduce_ex__(4)[1:3])
