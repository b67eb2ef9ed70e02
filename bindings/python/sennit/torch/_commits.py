"""The commits of one call of `train`, each of which is a version of a `Checkpoint`."""

from __future__ import annotations

import contextlib
import warnings
from collections.abc import Callable, Iterator, Mapping
from typing import Any, TypeVar

import numpy as np
import torch

from .. import _values
from ..checkpoint import Checkpoint, Restored
from ..errors import Error, PeerFailed
from . import _formats
from ._functions import Functions
from ._hooks import Hooks
from ._inventory import Inventory, copy_of
from ._kinds import GENERATOR, GENERATOR_CLASSES, from_plain, to_plain
from ._lost_state import LostState
from ._moved_hooks import MovedHooks
from ._operation import Receive
from ._place import Place, require_first_in_zip
from ._reach import Reach, Variables
from ._resizing import Resizing
from ._roll_call import RollCall
from ._sharing import Listing, Sharing, shared_by
from ._state import USE_STEPS, Keeper
from ._storages import StorageWriter
from ._wrappers import Record, Wrappers

T = TypeVar("T")

_FIRST_VERSION = 1  # The state that `survive` itself commits, before it first calls `train`.
_NO_BEGINNING = """the folder lacks the checkpoint "sennit.torch.beginning", so before its loop `train` finds the \
models of the commit, and not those that its first call found"""


class Commits(Keeper):
    """`beginning` holds the state that the job's first call of `train` found. Each later call finds the same models,
    optimizers and schedulers until its loop begins, and so derives the same constants from them.

    With `has_folder`, the state in which the loop runs out is kept for `finish`."""

    def __init__(
        self,
        checkpoint: Checkpoint,
        beginning: Checkpoint,
        state: Inventory,
        wrappers: Wrappers,
        may_shrink: bool,
        resizing: Resizing | None = None,
        hooks: Hooks | None = None,
        roll_call: RollCall | None = None,
        has_folder: bool = False,
    ):
        self._resizing, self._hooks, self._roll_call = resizing, hooks or Hooks(state), roll_call
        self._checkpoint, self._wrappers, self._may_shrink = checkpoint, wrappers, may_shrink
        self._beginning, self._state, self._has_folder = beginning, state, has_folder
        self._disk_lacks_beginning = False
        self._shows_beginning = False  # Whether the models are still as they were at the beginning.
        self._inventories = {"state": state}  # `restore` adds one for what `train` has made.
        self._lost_state = LostState(self._inventories.values(), self._hooks.kept)
        self._resumed: Restored | None = None  # The commit that this call began with, until its loop begins.
        self._resumed_position: Any = None  # The position of that commit.
        self._made: dict[int, Any] = {}  # The data that its loads have made, until the loop begins.
        self._functions: dict[str, Functions] = {}  # For each inventory, from when the loop begins.
        self._moved_hooks: dict[str, MovedHooks] = {}  # Likewise.
        self._older: Restored | None = None  # That commit, if an earlier release made it, until the next.
        self._added: dict[str, Any] = {}  # The attributes of the state that are newer than that commit's job.
        self._lost_ranks: list[dict[str, Any]] = []  # The data in that commit's parts that no rank goes on from.
        self._first_draws: Any = None  # The generators' states as `train` was first called, packed.
        self._end: dict[str, Any] | None = None
        self.machines: list[int] = []  # Where each rank was when the job got its size. That orders a sum's additions.
        self._may_restore, self._own_steps, self._place = True, 0, Place()

    @contextlib.contextmanager
    def watching(self) -> Iterator[None]:
        """Goes round `train`."""
        with self._wrappers.watching(), self._lost_state.watching(), self._hooks.watching(self._lost_state.restores):
            yield

    def go_back(self, ranks: int | None = None, share: Callable[[], object] = tuple) -> bool:
        """Gives the state what it held at the last commit, but models and generators what the first call found.
        Returns false if there is no commit. `ranks` is the job's size, if the commit may be another job's.
        `share` gives all ranks one first state."""
        self._state.forget_adopted()
        restored, beginning = self._checkpoint.restore(), self._beginning.restore()
        if not restored:
            return False
        ranks = ranks or restored.parts
        may_grow = self._resizing is not None and self._resizing.may_grow
        if (restored.parts < ranks and not may_grow) or (restored.parts > ranks and not self._may_shrink):
            raise RuntimeError(
                f"the commit on disk is of {restored.parts} ranks, and this job has {ranks}: start as many, or give "
                "`wait_for_replacements` to go on with fewer"
            )
        if self._resizing and self._may_shrink:
            self._resizing.deal_parts(restored)
        if restored.parts == ranks and "machines" in restored:
            self.machines = np.frombuffer(restored["machines"], "<i4").tolist()
        if beginning and self._resizing:
            self._resizing.deal_parts(beginning)
        _formats.reader(self._state, restored)  # Before anything is loaded.
        added = self._added_since(restored, beginning, share)
        for _, part in sorted(restored.inherited.items()):
            data = self._data_in(part)
            self._lost_ranks += *data.pop("lost_ranks", ()), data
        self._hooks.resume(restored.get("hooks"), restored.part < 0, is_resized=restored.parts != ranks)
        self._load(restored)
        if "batch" in self._state.root:  # An earlier release's position goes before a given one.
            added.pop("sample", None)
        self._added = {name: each for name, each in added.items() if name not in self._state.root}
        self._state.root.update(self._added)
        self._older = None if "format" in restored else restored
        self.older_ranks = restored.parts if self._older else 0
        if restored.version != _FIRST_VERSION:
            self._resumed, self._wrappers.awaits_commit = restored, True
            generators = self._state.originals(*GENERATOR_CLASSES) if restored.part >= 0 else {}
            for path, first in _formats.first_draws(restored).items():
                if path in generators:
                    GENERATOR.put(generators[path], first)
        has_beginning = beginning and "names" in restored  # An older commit is itself the beginning.
        if has_beginning and self._resumed:
            self._show(beginning, beginning.part < 0)
            self._shows_beginning = True
        if not has_beginning or added:
            self._save_beginning()
        elif self._has_folder and self._roll_call:  # The job may have other disks now.
            if self._roll_call.all_say(not beginning.from_disk):
                self._beginning.skip_alike()
                self._beginning.save(**beginning)  # That is written in the background, so no recovery waits for a disk.
            else:
                self._flush_beginning()
        if "names" in restored and self._resumed and not beginning:
            warnings.warn(_NO_BEGINNING, RuntimeWarning, stacklevel=3)
        self._note_first_draws()
        return True

    def save_first(self) -> None:
        self._note_first_draws()
        self._save_beginning()
        self._checkpoint.save(**self._pack())

    def call(self, train: Callable[[], T]) -> T:
        """A call that has made no loop has not seen the committed models, and so is made again with those."""
        result = train()
        if self._resumed and self._shows_beginning:
            self._hooks.drop_later()
            self._inventories.pop("made", None)
            self._load(self._resumed)
            self._shows_beginning, self._may_restore, self._own_steps = False, True, 0
            result = train()
        if not self._place.calls:
            self._hooks.methods.require_set_again()
        return result

    def watch(self, readers: list[Any]) -> Callable[[], Any]:
        return Reach(readers, self._objects())

    def watch_variables(self, readers: list[Any]) -> Callable[[], bool]:
        return Variables(readers).have_changed

    def restore(self, made_by_train: dict[str, Any]) -> None:
        if not self._may_restore:
            raise RuntimeError("`train` may call `state.restore` only once, and only before its first round")
        self._may_restore = False
        if made_by_train:
            if self._may_shrink:
                raise RuntimeError(
                    "what `train` makes may depend on the number of ranks, so a job that restores it cannot shrink "
                    "or grow: make it before calling `survive`, or leave `wait_for_replacements` and `grow_to` out"
                )
            self._inventories["made"] = Inventory(made_by_train, self._state.allow_pickle)
        if self._resumed is not None:
            # What `train` draws from here to its loop must be what the first call drew, too.
            draws = [(each, GENERATOR.read(each)) for each in self._state.originals(*GENERATOR_CLASSES).values()]
            self._state.adopt(self._resumed["state"], only_trained=True)
            before = _copied(self._snapshot()) if self._shows_beginning else None
            self._load(self._resumed)
            if before:
                self._show(before)
            self._state.forget_adopted()
            for generator, saved in draws:
                GENERATOR.put(generator, saved)

    def begin_loop(self) -> bool:
        if self._place.calls:
            raise RuntimeError(
                "`train` has begun a second loop of its state, but after a failure it could go on only in the first. "
                "Make them one, and tell its phases apart by the step or by a value in `State`"
            )
        resumed, self._resumed, self._may_restore = self._resumed, None, False
        self._place.note()
        require_first_in_zip(self._objects)
        self._wrappers.begin_loop()
        for name, inventory in self._inventories.items():
            inventory.adopt(resumed.get(name) if resumed else None)
            self._moved_hooks[name] = MovedHooks(inventory)
        if resumed:
            self._hooks.put_back(resumed.get("hooks"))
            self._wrappers.offer_buckets()
            self._wrappers.resume(self._load(resumed))
            self.plan = resumed.get("plan", b"")
            self._resumed_position = self._position()
        self._hooks.begin_loop(resumed.get("registered") if resumed else None)
        moved = _values.loads(resumed["moved hooks"]) if resumed and "moved hooks" in resumed else {}
        for name, hooks in self._moved_hooks.items():
            hooks.put_back(moved.get(name, {}), self._hooks.may_differ())
        self._lost_state.begin_loop()
        self._made = {}
        self._functions = {name: Functions(each.by_path()) for name, each in self._inventories.items()}
        return resumed is not None

    def reload(self) -> Callable[[], Any]:
        if self._older is None:
            raise RuntimeError("the commit's `batch` lies beyond its epoch, and it has no `sample`")
        self._hooks.put_back(self._older.get("hooks"))
        self._load(self._older)
        return self.watch(list(self._state.originals(torch.nn.Parameter).values()))

    def originals(self, cls: type) -> list[Any]:
        return [each for inventory in self._inventories.values() for each in inventory.originals(cls).values()]

    def commit(self, wait: bool, most_ranks: int | None = None) -> None:
        self._older, pending = None, self._roll_call.pending() if self._roll_call else []
        try:
            self._place.check()
            self._lost_state.check()
            packed = self._pack()
        except (TypeError, ValueError) as error:
            with contextlib.suppress(RuntimeError):
                self._vote(True, wait, str(error))  # The others would outlive this rank, and its replacements.
            raise
        self._vote(True, wait)
        if pending and self._roll_call:  # Only the vote shows that the other ranks have done their part.
            self._roll_call.finish(pending)
            packed = self._pack()
        if self._disk_lacks_beginning:
            self._flush_beginning()
        with self._resizing.if_due(most_ranks) if self._resizing else contextlib.nullcontext(False) as resizes:
            (self._checkpoint.save if wait or resizes else self._checkpoint.begin_save)(**packed)

    def end_loop(self) -> None:
        if self._has_folder and self._position() != self._resumed_position:  # A job that only reads saves nothing.
            for each in self._roll_call.pending() if self._roll_call else ():
                if not isinstance(each, Receive):
                    each.finish()
            self._hooks.end_loop()
            self._functions.clear()
            self._end = _copied(self._pack())

    def finish(self) -> None:
        """Follows `train`. Until that has returned everywhere, a failure repeats the last round, whose variables the
        code after the loop may use."""
        self._vote(commits=False)
        self._checkpoint.end_save()
        self._flush_beginning()
        all_have_ended = self._has_folder and self._roll_call and self._roll_call.all_say(self._end is not None)
        if all_have_ended and self._end:
            self._checkpoint.save(**self._end)
        self._flush(self._checkpoint)

    def count_step(self) -> None:
        self._own_steps += not self._place.calls
        if self._own_steps > 1:
            raise RuntimeError(f"`train` counts its own steps, so a failure would cost all of them. {USE_STEPS}")

    def _objects(self) -> list[Any]:
        return [each for inventory in self._inventories.values() for each in inventory.objects()]

    def _position(self) -> list[Any]:
        epoch = self._state.root.get("epoch")
        return [self._state.root["step"], type(epoch) is int and epoch]

    def _vote(self, commits: bool, wait: bool = True, refusal: str | None = None) -> None:
        if self._roll_call:
            self._roll_call.answer(commits, wait, refusal)

    def _note_first_draws(self) -> None:
        generators = self._state.originals(*GENERATOR_CLASSES)
        self._first_draws = _values.dumps({path: GENERATOR.read(each) for path, each in generators.items()})

    def _added_since(self, restored: Restored, beginning: Restored, share: Callable[[], object]) -> dict[str, Any]:
        """The first values of the attributes that this job's `State` was given, and the committing job's was not."""

        def new_to(saved: Restored) -> list[str]:
            known = {"epoch", "sample", *_values.loads(saved["names"])} if "names" in saved else {"epoch"}
            return [name for name in self._state.first_names if name not in known]

        if (names := new_to(restored)) and not new_to(beginning) and self._checkpoint._job.epoch:
            self._state.unpack(beginning["state"], beginning, beginning.part < 0)  # Rounds may have changed them.
        elif names:
            share()
        added = {name: self._state.root[name] for name in names}
        if "names" in restored and beginning:
            self._state.require_found_in(beginning, list(added.values()), beginning.part < 0)
        return added

    def _flush(self, checkpoint: Checkpoint) -> bool:
        """Returns whether it has succeeded. A full disk must not cost the program its trained model."""
        try:
            if self._has_folder:
                checkpoint.flush()
        except PeerFailed:
            raise
        except Error as error:
            warnings.warn(str(error), RuntimeWarning, stacklevel=4)
            return False
        return True

    def _save_beginning(self) -> None:
        self._beginning.skip_alike()
        self._beginning.save(**self._snapshot())
        self._flush_beginning()

    def _flush_beginning(self) -> None:
        """Each commit repeats this until it succeeds, so that none stays on disk without the beginning."""
        if self._has_folder and self._roll_call:
            self._disk_lacks_beginning = not self._roll_call.all_say(self._flush(self._beginning))

    def _snapshot(self) -> dict[str, Any]:
        storages, inventories = StorageWriter(), self._inventories
        packed = {name: each.pack(storages, None, inventories.values()) for name, each in inventories.items()}
        return self._header() | packed | storages.buffers()

    def _header(self) -> dict[str, Any]:
        return {"format": _formats.CURRENT, "modes": _modes(), "names": _values.dumps(self._state.first_names)}

    def _show(self, snapshot: Mapping[str, Any], is_anothers: bool = False) -> None:
        for name, inventory in self._inventories.items():
            inventory.unpack(snapshot[name], snapshot, is_anothers, only_trained=True)
        _set_modes(snapshot["modes"])

    def _pack(self) -> dict[str, Any]:
        storages, wrappers = StorageWriter(), self._wrappers.records()
        packed = self._header() | {"first draws": self._first_draws, "plan": self.plan}
        packed["machines"] = np.array(self.machines, "<i4").tobytes()
        listings: dict[str, Listing] = {"state": [], "made": []}
        for name, inventory in self._inventories.items():
            own = tuple(each for each in wrappers if inventory.holds(each.parameters[0]))
            check = self._functions.get(name)
            packed[name] = inventory.pack(storages, own, self._inventories.values(), check, listings[name])
        moved = {name: each.record(listings[name], name in self._functions) for name, each in self._moved_hooks.items()}
        packed |= {"moved hooks": _values.dumps(moved), "shared": shared_by(*listings.values())}
        packed |= {"registered": self._hooks.registered(), "hooks": self._hooks.record()}
        self._checkpoint.skip_alike(bool(wrappers))  # Elsewhere little is alike, and looking would delay the rest.
        return packed | storages.buffers()

    def _load(self, restored: Restored) -> tuple[Record, ...]:
        wrappers: list[Record] = []
        added = self._inventories.get("made")
        sharing = Sharing(restored["shared"], added.original_at) if added and "shared" in restored else None
        for name, inventory in self._inventories.items():
            if name in restored:
                reader, made = _formats.reader(inventory, restored), self._made if name == "state" else None
                records = reader.unpack(restored[name], restored, restored.part < 0, False, made, sharing)
                wrappers += (each for each in records if inventory.holds(each.parameters[0]))
        if "modes" in restored:
            _set_modes(restored["modes"])
        (root := self._state.root).update(self._added)
        if restored.part < 0:
            root.pop("lost_ranks", None)  # Rank 0 has those.
        if self._lost_ranks:
            root["lost_ranks"] = [*root.get("lost_ranks", ()), *copy_of(self._lost_ranks, self._state.allow_pickle)]
        return tuple(wrappers)

    def _data_in(self, part: Mapping[str, Any]) -> dict[str, Any]:
        """The attributes of another rank's state that are only tensors and plain data. It overwrites this rank's."""
        _formats.reader(self._state, part).unpack(part["state"], part, is_anothers=True)
        return dict(copy_of(self._state.data(), self._state.allow_pickle))


def _copied(packed: dict[str, Any]) -> dict[str, Any]:
    return {name: bytearray(each) for name, each in packed.items()}


def _modes() -> bytearray:
    """The switches of torch that programs set for a part of a round."""
    modes = torch.is_grad_enabled(), torch.get_default_dtype()
    return _values.dumps(modes, to_plain=to_plain)


def _set_modes(packed: Any) -> None:
    has_gradients, dtype = _values.loads(packed, from_plain=from_plain)
    torch.set_grad_enabled(has_gradients)
    torch.set_default_dtype(dtype)
