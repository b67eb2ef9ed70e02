"""The commits of one call of `train`, each of which is a version of a `Checkpoint`."""

from __future__ import annotations

import contextlib
import functools
from collections import ChainMap
from collections.abc import Container, Iterator
from typing import Any

import torch

from ..checkpoint import Checkpoint, Restored
from ._hooks import Hooks
from ._inventory import Inventory
from ._lost_state import LostState
from ._resizing import Resizing
from ._roll_call import RollCall
from ._second_try import Tries
from ._state import is_compiling
from ._storages import StorageWriter
from ._way_back import WayBack
from ._wrappers import Wrappers

_FIRST_VERSION = 1  # The state that `survive` itself commits, before it first calls `train`.

_NEVER_COMMITTED = """the loop has counted two steps and has never committed, so a failure would cost all its \
progress. Add this line where the loop may go on after a failure, such as at the end of each step:

    state.commit()

A loop that commits less often must also commit once before it begins."""


class Commits:
    def __init__(
        self,
        checkpoint: Checkpoint,
        state: Inventory,
        wrappers: Wrappers,
        may_shrink: bool,
        resizing: Resizing | None = None,
        hooks: Hooks | None = None,
        roll_call: RollCall | None = None,
        tries: Tries | None = None,
    ):
        self._resizing, self._hooks, self._roll_call = resizing, hooks or Hooks(state), roll_call
        self._checkpoint, self._wrappers, self._may_shrink = checkpoint, wrappers, may_shrink
        self._inventories = {"state": state}  # `restore` adds one for what `train` has made.
        self._resumed: Restored | None = None  # The commit that this call began with, until `restore` or `commit`.
        self._may_restore = True
        self.way_back = WayBack(state, tries or Tries(), self._hooks.returning)
        self._lost_state = LostState(self._restores, self.way_back.undoes_seed_of)
        self._uncommitted_steps: int | None = 0  # None once the loop has committed, in this call or an earlier one.

    @contextlib.contextmanager
    def watching(self) -> Iterator[None]:
        """Goes round `train`."""
        with self._wrappers.watching(), self._lost_state.watching(), self._hooks.watching(self._restores):
            with self.way_back.watching():
                yield

    def go_back(self, ranks: int | None = None) -> bool:
        """Gives the state what it held at the last commit. Returns false if there is none. `ranks` is the job's size,
        if the commit may be another job's."""
        if not (restored := self._checkpoint.restore()):
            return False
        ranks = ranks or restored.parts
        is_same_job = restored.parts == ranks and not restored.from_disk
        may_grow = self._resizing is not None and self._resizing.may_grow
        if (restored.parts < ranks and not may_grow) or (restored.parts > ranks and not self._may_shrink):
            raise RuntimeError(
                f"the commit on disk is of {restored.parts} ranks, and this job has {ranks}: start as many, or give "
                "`wait_for_replacements` to go on with fewer"
            )
        if self._resizing:
            self._resizing.serve_added_ranks(restored)
        self._hooks.resume(restored.get("hooks"), is_anothers=restored.part < 0)
        self._load(restored)
        if "way back" in restored:
            self.way_back.resume(restored, restored.part >= 0, is_same_job)
        if restored.version != _FIRST_VERSION:
            self._resumed, self._uncommitted_steps = restored, None
            self.way_back.reload = functools.partial(self._reload_models, restored)
        return True

    def save(self, wait: bool = True) -> None:
        storages, wrappers = StorageWriter(), self._wrappers.records()
        together = self._inventories.values()
        documents = {name: each.pack(storages, wrappers, together) for name, each in self._inventories.items()}
        documents |= {"hooks": self._hooks.record(), **self.way_back.record()}
        self.way_back.watched.follow(self._inventories["state"].successors)
        self._checkpoint.skip_alike(bool(wrappers))  # Elsewhere little is alike, and looking would delay the rest.
        (self._checkpoint.save if wait else self._checkpoint.begin_save)(**documents, **storages.buffers())

    def commit(self, wait: bool) -> None:
        self._resumed, self._may_restore = None, False
        self.way_back.prepare_commit()
        self._lost_state.check()
        self.vote(commits=True, wait=wait)
        with self._resizing.if_due() if self._resizing else contextlib.nullcontext(False) as resizes:
            self.save(wait or resizes)
        self._uncommitted_steps = None

    def vote(self, commits: bool, wait: bool = True) -> None:
        if self._roll_call:
            self._roll_call.answer(commits, wait, self.way_back.judge.refusal)
        elif self.way_back.judge.refusal:
            raise RuntimeError(self.way_back.judge.refusal)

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
            self.way_back.watched.add(self._inventories["made"])
        resumed, self._resumed, self._may_restore = self._resumed, None, False
        with self.way_back.restoring():
            if resumed is not None:
                self._hooks.put_back(resumed.get("hooks"))
                self._load(resumed)

    def count_step(self) -> None:
        if not is_compiling():
            self.way_back.note_training(None)
        self.way_back.skipped.expect([])
        self._hooks.stop_resuming()
        if self._uncommitted_steps is not None:
            self._uncommitted_steps += 1
            if self._uncommitted_steps > 1:
                raise RuntimeError(_NEVER_COMMITTED)

    def _reload_models(self, restored: Restored, others: Container[str]) -> None:
        """Leaves the rest of `State` but these `others` as it is, such as a count of the calls of `train`."""
        state, holders = self._inventories["state"], (torch.nn.Module, torch.nn.Parameter, torch.optim.Optimizer)
        parts = ({name: each} for name, each in state.root.items() if name not in others)
        rest = dict(ChainMap(*(each for each in parts if not Inventory(each, state.allow_pickle).originals(*holders))))
        packed = (kept := Inventory(rest, state.allow_pickle)).pack(storages := StorageWriter())
        buffers = {name: bytes(each) for name, each in storages.buffers().items()}
        self._load(restored)
        kept.unpack(packed, buffers)
        state.root.update(rest)

    def _restores(self, value: Any) -> bool:
        return any(each.restores(value) for each in self._inventories.values())

    def _load(self, restored: Restored) -> None:
        for name, inventory in self._inventories.items():
            if name in restored:
                self._wrappers.resume(inventory.unpack(restored[name], restored, is_anothers=restored.part < 0))
