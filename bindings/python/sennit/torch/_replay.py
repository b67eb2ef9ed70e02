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

from ._parameters import is_in_place
from ._snapshot import Snapshot
from ._state import State
from ._tensors import Flat

_SIMPLE = {int, float, complex, str, bool, bytes, type(None)}


class WrongStart(BaseException):
    """Ends a call of `train`. A loop's `except Exception` lets it pass."""


class Replay:
    """Only the rank that gives its state to the others has an open one."""

    def __init__(self, state: State):
        self._state = state
        self._starts: list[Snapshot] = []  # The first is being tried. The last is taken unchecked.
        self._goal: dict[str, bytes] = {}
        self._missed: set[str] = set()  # The attributes that differed from it after the first start.
        self.has_failed = False  # Whether the present call of `train` has gone astray.
        self.has_lead = False  # Whether the others have this rank's state, and it may be wrong. This rank must then give it again.

    @property
    def is_open(self) -> bool:
        return bool(self._starts)

    def begin(self, at_forward: Snapshot, at_top: Snapshot | None, has_moved: bool) -> None:
        self._starts = [at_forward]
        if at_top is not None and at_top.structure == at_forward.structure:  # A new layer or group of parameters cannot be taken back.
            at_forward.restore()
            self._goal, self._missed = _digests_of(self._state), set()
            with contextlib.suppress(Exception):  # Nor can what an object of the program's own refuses to load.
                at_top.restore()
                if _digests_of(self._state) == self._goal:
                    self._starts = [at_top]
                else:
                    self._starts = [at_forward, at_top, at_forward] if has_moved else [at_top, at_forward, at_top]

    def restore(self) -> None:
        if self.has_failed:
            del self._starts[0]
        self.has_failed = False
        if self._starts:
            self._starts[0].restore()
        if len(self._starts) == 1:
            self._starts = []

    def check(self) -> None:
        """`train` has come to its first `forward` or `backward`, or has returned."""
        if self._starts and not self.has_failed:
            missed = {name for name, _ in _digests_of(self._state).items() ^ self._goal.items()}
            self.has_failed = bool(missed) and not missed < self._missed  # No start brings back a note of the time, say.
            if missed and self._missed:
                logging.getLogger("sennit").warning("step %d may not be repeated exactly: at its first `forward`, the state differs in %s",
                                                    self._starts[0].step, ", ".join(sorted(self._missed if self.has_failed else missed)))
            self._missed = self._missed or missed
        if self.has_failed:
            raise WrongStart
        self.close()

    def note_count(self) -> None:
        """A step that trains nothing gives nothing to check. But if the first start has trained, then this one is wrong."""
        if self._starts and self._missed:
            self.has_failed = True
            raise WrongStart
        self.close()

    def close(self) -> None:
        self._starts, self.has_lead = [], False


def _digests_of(state: State) -> dict[str, bytes]:
    return {name: _digest_of(value) for name, value in vars(state).items()}


def _digest_of(attribute: object) -> bytes:
    """Of the values, which stay the same when the state is passed on. Shared parts need not stay shared."""
    digest = hashlib.sha256()
    unread: list[Any] = [attribute]
    seen: dict[int, Any] = {}
    while unread:
        value = unread.pop()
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
                unread += [*parts, len(parts)]
    return digest.digest()


def _parts_of(value: Any) -> list[Any]:
    if is_in_place(value):
        return [value.state_dict()]
    if isinstance(value, dict):
        return [*value, *value.values()]
    if isinstance(value, (set, frozenset)):
        return sorted(value, key=repr)
    return list(value if isinstance(value, (list, tuple, collections.deque)) else value.__reduce_ex__(4)[1:3])
