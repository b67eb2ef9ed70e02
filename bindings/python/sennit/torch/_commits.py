"""The commits of one call of `train`, each of which is a version of a `Checkpoint`."""

from __future__ import annotations

import contextlib
import random
from typing import Any

import numpy as np
import torch

from ..checkpoint import Checkpoint, Restored
from ._inventory import Inventory
from ._lost_state import LostState
from ._resizing import Resizing
from ._storages import StorageWriter
from ._wrappers import Wrappers

_FIRST_VERSION = 1  # The state that `survive` itself commits, before it first calls `train`.

_NEVER_COMMITTED = """the loop has counted two steps and has never committed, so a failure would cost all its \
progress. Add this line where the loop may go on after a failure, such as at the end of each step:

    state.commit()

A loop that commits less often must also commit once before it begins."""


def global_generators() -> tuple[Any, ...]:
    return torch.default_generator, random.random.__self__, np.random.get_state.__self__  # type: ignore[attr-defined]


class Commits:
    def __init__(
        self,
        checkpoint: Checkpoint,
        state: Inventory,
        wrappers: Wrappers,
        may_shrink: bool,
        resizing: Resizing | None = None,
    ):
        self._resizing = resizing
        self._checkpoint, self._wrappers, self._may_shrink = checkpoint, wrappers, may_shrink
        self._inventories = {"state": state}  # `restore` adds one for what `train` has made.
        self._resumed: Restored | None = None  # The commit that this call began with, until `restore` or `commit`.
        self._may_restore = True
        self.lost_state = LostState(lambda value: any(each.restores(value) for each in self._inventories.values()))
        self._uncommitted_steps: int | None = 0  # None once the loop has committed, in this call or an earlier one.

    def go_back(self, ranks: int | None = None) -> bool:
        """Gives the state what it held at the last commit. Returns false if there is none. `ranks` is the job's size,
        if the commit may be another job's."""
        if not (restored := self._checkpoint.restore()):
            return False
        ranks = ranks or restored.parts
        may_grow = self._resizing is not None and self._resizing.may_grow
        if (restored.parts < ranks and not may_grow) or (restored.parts > ranks and not self._may_shrink):
            raise RuntimeError(
                f"the commit on disk is of {restored.parts} ranks, and this job has {ranks}: start as many, or give "
                "`wait_for_replacements` to go on with fewer"
            )
        if self._resizing:
            self._resizing.serve_added_ranks(restored)
        self._load(restored)
        if restored.version != _FIRST_VERSION:
            self._resumed, self._uncommitted_steps = restored, None
        return True

    def save(self, wait: bool = True) -> None:
        storages, wrappers = StorageWriter(), self._wrappers.records()
        together = self._inventories.values()
        documents = {name: each.pack(storages, wrappers, together) for name, each in self._inventories.items()}
        self._checkpoint.skip_alike(bool(wrappers))  # Elsewhere little is alike, and looking would delay the rest.
        (self._checkpoint.save if wait else self._checkpoint.begin_save)(**documents, **storages.buffers())

    def commit(self, wait: bool) -> None:
        self._resumed, self._may_restore = None, False
        self.lost_state.check()
        with self._resizing.if_due() if self._resizing else contextlib.nullcontext(False) as resizes:
            self.save(wait or resizes)
        self._uncommitted_steps = None

    def restore(self, made_by_train: dict[str, Any]) -> None:
        if not self._may_restore:
            raise RuntimeError("`train` may call `state.restore` only once, and only before its first `state.commit`")
        if made_by_train:
            if self._may_shrink:
                raise RuntimeError(
                    "what `train` makes may depend on the number of ranks, so a job that restores it cannot shrink "
                    "or grow: make it before calling `survive`, or leave `wait_for_replacements` and `grow_to` out"
                )
            self._inventories["made"] = Inventory(made_by_train, self._inventories["state"].allow_pickle)
        else:
            self.lost_state.checks_loaders = False
        resumed, self._resumed, self._may_restore = self._resumed, None, False
        if resumed is not None:
            self._load(resumed)

    def count_step(self) -> None:
        if self._uncommitted_steps is not None:
            self._uncommitted_steps += 1
            if self._uncommitted_steps > 1:
                raise RuntimeError(_NEVER_COMMITTED)

    def _load(self, restored: Restored) -> None:
        for name, inventory in self._inventories.items():
            if name in restored:
                self._wrappers.resume(inventory.unpack(restored[name], restored, is_anothers=restored.part < 0))
