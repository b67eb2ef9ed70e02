"""The commits of one call of `train`, each of which is a version of a `Checkpoint`.

Every call takes one path, be it the job's first, a survivor's or a replacement's. `go_back` loads the whole first
state, `call` runs the set-up, `begin_loop` loads the last commit, and the rounds follow.
"""

from __future__ import annotations

import contextlib
import dataclasses
import types
import warnings
from collections.abc import Callable, Mapping, Sequence
from typing import Any, TypeVar

import numpy as np
import torch

from .. import _values
from ..checkpoint import Checkpoint, Restored
from ..errors import Error, PeerFailed
from . import _formats
from ._counts import Counts
from ._detached import LentTensors, NamedParts, OpenedIterators
from ._functions import Functions
from ._hooks import Hooks
from ._inventory import Absent, Inventory, copy_of
from ._kinds import GENERATOR, GENERATOR_CLASSES, from_plain, to_plain
from ._lost_state import LostState
from ._operation import Receive
from ._place import Place, require_first_in_zip
from ._reach import Reach, Variables
from ._resizing import Resizing
from ._roll_call import RollCall
from ._setup import aliases_of, require_trained, setting_up
from ._sharing import Listing, Sharing, shared_by
from ._state import Keeper, State
from ._storages import StorageWriter
from ._wrappers import Record, Wrappers

T = TypeVar("T")

_FIRST_VERSION = 1  # The state that `survive` itself commits, before it first calls `train`.
_LATE_DRAW = """before its loop, `train` has drawn random numbers, or set a seed, after it had read `state.saved`, so \
after a failure it could draw others. Read `state.saved` after the last draw, or move what depends on it into the loop \
or under `with torch.random.fork_rng():`"""
_NO_BEGINNING = """the folder lacks the checkpoint "sennit.torch.beginning", so before its loop `train` finds the \
first state of this job, and not that of the job that began the training"""


@dataclasses.dataclass(eq=False)
class Commits(Keeper):
    _checkpoint: Checkpoint
    _beginning: Checkpoint  # It holds the first state.
    _state: Inventory
    _hooks: Hooks
    _wrappers: Wrappers
    _resizing: Resizing
    _roll_call: RollCall
    _has_folder: bool = False  # If so, `finish` saves the state in which the loop has run out.
    _told: Mapping[str, list[str]] = dataclasses.field(
        default_factory=dict
    )  # The attributes that `survive` is told of.

    def __post_init__(self) -> None:
        self._inventories = {"state": self._state}  # `restore` adds one for what `train` has made.
        self._lost_state = LostState(self._inventories.values(), self._hooks.kept)
        self._end_setup: Callable[[], object] = tuple
        self._opened, self._counts = OpenedIterators(), Counts()
        self._first: Mapping[str, Any] = {}  # The first state, until the last commit is loaded.
        self._resumed: Restored | None = None  # That commit, if a loop has made it, until this call's loop begins.
        self._resumed_position: Any = None  # Its position.
        self._lost_parts: list[Mapping[str, Any]] = []  # Those of its parts that no rank goes on from.
        self._functions: dict[str, Functions] = {}  # For each inventory, from when the loop begins.
        self._named_parts: NamedParts | None = None  # Likewise.
        self._first_draws: Any = None  # The generators' states as `train` was first called, packed.
        self._draws_at_saved: Any = None  # Likewise, as this call read `state.saved`.
        self._unnamed: list[Any] = []  # What the first state has brought that this program has not made.
        self._end: dict[str, Any] | None = None
        self.machines: list[int] = []  # Where each rank was when the job got its size. That orders a sum's additions.
        self._may_restore, self._disk_lacks_beginning, self._place = True, False, Place()

    def go_back(self, share: Callable[[], object]) -> None:
        """Gives the state, the hooks and the generators what the first call found. `share` gives all ranks one first
        state. Without a commit, that becomes the first."""
        self._state.adopted.clear()
        self._hooks.put_back()
        restored, beginning = self._checkpoint.restore(), self._beginning.restore()
        self.machines = self._resizing.accept(restored)
        _formats.reader(self._state, restored)  # Before anything is loaded.
        self._lost_parts = [each for _, each in sorted(restored.inherited.items())]
        self.older_ranks = 0 if "format" in restored else restored.parts
        if restored.version > _FIRST_VERSION:
            self._resumed, self._wrappers.awaits_commit = restored, True
        first = beginning if restored and beginning else restored if restored.version == _FIRST_VERSION else None
        if first is beginning:
            self._resizing.deal_parts(beginning)
        known = _values.loads(first["names"]) if first and "names" in first else ()
        if new := [name for name in self._state.first_names if name not in known]:
            share()
        if first:
            self._load(first, new if known else (), is_anothers=first.part < 0)
        if first is beginning:
            self._state.require_found_in(beginning, [self._state.root[name] for name in new])
        elif "names" in restored and self._resumed:
            warnings.warn(_NO_BEGINNING, RuntimeWarning, stacklevel=3)
        generators = self._state.originals(*GENERATOR_CLASSES)
        for path, draws in _formats.first_draws(restored).items() if restored.part >= 0 else ():
            if path in generators:  # A rank that was added has its own, which the first state lacks.
                GENERATOR.put(generators[path], draws)
        self._first_draws = self._draws()
        self._first = self._keep_beginning(beginning if first is beginning and not new else None)
        self._unnamed = self._state.unnamed()
        if not restored:
            self._checkpoint.save(**self._pack())

    def call(self, train: Callable[[State], T], state: State) -> T:
        """A call that has made no loop has not seen the commit, and so is made again with that."""
        with contextlib.closing(self._opened), self._wrappers.watching(), self._lost_state.watching():
            self._opened.watch(self._state)
            self._counts.watch(self._state, "ask for `state.first.{}` before that")
            aliases = aliases_of(train, state, self._state)
            hooks = self._hooks.watching(self._lost_state.restores, aliases.lifted)
            setup = setting_up(state, self, aliases, self._counts, self._copy_of_saved)
            with self._counts.watching(), setup as self._end_setup, hooks:
                result = train(state)
                aliases.allow()
                if self._resumed:
                    self._state.adopt()
                    self._load_commit(self._resumed)
                    self._hooks.drop_later()
                    self._inventories.pop("made", None)
                    self._may_restore, self._first = True, {}
                    return train(state)
                return result

    def watch(self, readers: list[Any]) -> tuple[Callable[[], Any], Callable[[], bool]]:
        return Reach(readers, self._objects()), Variables(readers).have_changed

    def restore(self, made_by_train: dict[str, Any], is_told: bool = False) -> None:
        if not self._may_restore:
            raise RuntimeError("`train` may call `state.restore` only once, and only before its first round")
        self._may_restore = False
        if made_by_train:
            if self._resizing.changes_size:
                raise RuntimeError(
                    "what `train` makes may depend on the number of ranks, so a job that restores it cannot shrink "
                    "or grow: make it before calling `survive`, or leave `wait_for_replacements` and `grow_to` out"
                )
            if not is_told:
                require_trained(made_by_train)
            made = self._inventories["made"] = Inventory(made_by_train, self._state.allow_pickle)
            self._opened.watch(made)
            if not is_told:
                self._counts.watch(made, "write `state.first.restore` in place of `state.restore`")
            if self._resumed:
                _formats.reader(made, self._resumed)
                if not self._first:  # This is the second call of a `train` without a loop.
                    self._load_commit(self._resumed)

    def begin_loop(self) -> bool:
        if self._place.calls:
            raise RuntimeError(
                "`train` has begun a second loop of its state, but after a failure it could go on only in the first. "
                "Make them one, and tell its phases apart by the step or by a value in `State`"
            )
        self._place.note()
        self._may_restore = False
        self._end_setup()
        pending = self._roll_call.pending()  # What the set-up has started must not write into the state after the load.
        self._roll_call.answer()
        self._roll_call.finish(pending)
        self._roll_call.vote_on(self._go_on)
        resumed, self._resumed, self._first, self._lost_parts = self._resumed, None, {}, []
        return resumed is not None

    def commit(self, wait: bool, most_ranks: int | None = None) -> None:
        pending = self._roll_call.pending()
        packed = self._roll_call.vote_on(self._checked_pack, wait)
        if pending:  # Only the vote shows that the other ranks have done their part.
            self._roll_call.finish(pending)
            packed = self._pack()
        if self._disk_lacks_beginning:
            self._flush_beginning()
        with self._resizing.if_due(most_ranks) as resizes:
            (self._checkpoint.save if wait or resizes else self._checkpoint.begin_save)(**packed)

    def end_loop(self) -> None:
        if self._has_folder and self._position() != self._resumed_position:  # A job that only reads saves nothing.
            for each in self._roll_call.pending():
                if not isinstance(each, Receive):
                    each.finish()
            self._hooks.end_loop()
            self._functions.clear()
            self._end = _copied(self._pack())

    def finish(self) -> None:
        """Follows `train`. Until that has returned everywhere, a failure repeats the last round, whose variables the
        code after the loop may use."""
        self._roll_call.answer(commits=False)
        self._checkpoint.end_save()
        self._flush_beginning()
        if self._has_folder and self._roll_call.all_say(self._end is not None) and self._end:
            self._checkpoint.save(**self._end)
        self._flush(self._checkpoint)

    def _objects(self) -> list[Any]:
        return [each for inventory in self._inventories.values() for each in inventory.objects()]

    def _draws(self) -> bytearray:
        generators = self._state.originals(*GENERATOR_CLASSES)
        return _values.dumps({path: GENERATOR.read(each) for path, each in generators.items()})

    def _position(self) -> list[Any]:
        epoch = self._state.root.get("epoch")
        return [self._state.root["step"], type(epoch) is int and epoch]

    def _go_on(self) -> None:
        """A first call loads what its set-up has left, so whatever a load would break shows without a failure."""
        require_first_in_zip(self._objects)
        self._opened.require_none()
        self._wrappers.begin_loop()
        for inventory in self._inventories.values():
            inventory.adopt()
        self._hooks.begin_loop(self._objects())
        lent = LentTensors(self._inventories.values())
        if resumed := self._resumed:
            self._wrappers.offer_buckets()
            self._wrappers.resume(self._load_commit(resumed))
            self._hooks.remove_again(resumed.get("registered"), resumed.parts != self._resizing.job.size)
            _formats.require_hooks(self._inventories, resumed)
            self.plan, self._resumed_position = resumed.get("plan", b""), self._position()
        elif self._draws_at_saved not in (None, self._draws()):  # If not, a later call's draws there shift no others.
            raise RuntimeError(_LATE_DRAW)
        else:
            self._load(self._snapshot())
        if lost := self._lost_ranks():
            self._state.root["lost_ranks"] = [*self._state.root.get("lost_ranks", ()), *lost]
        lent.require_kept()
        self._lost_state.begin_loop()
        self._functions = {name: Functions(each.by_path()) for name, each in self._inventories.items()}
        self._named_parts = NamedParts(self._inventories.values())

    def _load_commit(self, commit: Restored) -> tuple[Record, ...]:
        self._hooks.put_back(commit.get("hooks"), commit.part < 0)
        names, first = {name: each.names() for name, each in self._inventories.items()}, dict(root := self._state.root)
        wrappers = self._load(commit, self._kept_of(commit), commit.part < 0)
        heirs = {
            name: _formats.heirs_in(each, commit, names[name], self._unnamed)
            for name, each in self._inventories.items()
        }
        if any(heirs.values()):
            wrappers = self._load(_copied(self._snapshot(wrappers, heirs)))
        lacking = [name for name in self._state.first_names if name in first and name not in root]
        for name in _formats.added_to(commit, lacking, self._told):
            if name != "sample" or "batch" not in root:  # An earlier release's position goes before a given one.
                root[name] = first[name]
        return wrappers

    def _kept_of(self, commit: Restored) -> list[str]:
        """What an added rank does not take from rank 0's commit."""
        return ["lost_ranks", *self._told.get("per_rank", ())] if commit.part < 0 else []

    def _lost_ranks(self) -> list[dict[str, Any]]:
        """Of each lost part, the attributes that are only tensors and plain data."""

        def is_data(value: Any) -> bool:
            found = Inventory({"": value}, self._state.allow_pickle).objects()
            return not any(type(each) in (Absent, *GENERATOR_CLASSES) for each in found)

        lost: list[dict[str, Any]] = []
        for part in self._lost_parts:
            root = copy_of(part, "state", self._state.allow_pickle)
            lost += *root.pop("lost_ranks", ()), {name: each for name, each in root.items() if is_data(each)}
        return lost

    def _copy_of_saved(self) -> types.SimpleNamespace:
        """What the commit does not give this rank has its first value."""
        self._draws_at_saved = self._draws()
        commit, values = self._resumed or self._first, dict[str, Any]()
        for name in (each for each in ("made", "state") if each in commit):
            values |= copy_of(commit, name, self._state.allow_pickle)
        added = _formats.added_to(commit, [each for each in self._state.first_names if each not in values], self._told)
        kept = self._kept_of(self._resumed) if self._resumed else ()
        values |= {name: self._state.root.get(name, ()) for name in (*added, *kept)}
        return types.SimpleNamespace(**values | {"lost_ranks": [*values.get("lost_ranks", ()), *self._lost_ranks()]})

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

    def _keep_beginning(self, found: Restored | None) -> Mapping[str, Any]:
        """Returns the first state. Unless one was `found` that lacks nothing, the present state becomes it."""
        first = found or _copied(self._snapshot())
        if not found:
            self._load(first)  # As every later call will.
        # The job may have other disks now. They are written in the background, so no recovery waits for one.
        is_rewritten = found and self._has_folder and self._roll_call.all_say(not found.from_disk)
        if is_rewritten or not found:
            self._beginning.skip_alike()
            self._beginning.save(**first)
        if not is_rewritten:
            self._flush_beginning()
        return first

    def _flush_beginning(self) -> None:
        """Each commit repeats this until it succeeds, so that none stays on disk without the beginning."""
        if self._has_folder:
            self._disk_lacks_beginning = not self._roll_call.all_say(self._flush(self._beginning))

    def _snapshot(self, wrappers: tuple[Record, ...] = (), renamed: Mapping[str, Any] | None = None) -> dict[str, Any]:
        storages = StorageWriter()
        packed = {"format": _formats.CURRENT, "modes": _modes(), "names": _values.dumps(self._state.first_names)}
        listings: dict[str, Listing] = {"state": [], "made": []}
        for name, inventory in self._inventories.items():
            own = tuple(each for each in wrappers if inventory.holds(each.parameters[0]))
            check, names = self._functions.get(name), (renamed or {}).get(name)
            packed[name] = inventory.pack(storages, own, self._inventories.values(), check, listings[name], names)
        return packed | {"shared": shared_by(*listings.values())} | storages.buffers()

    def _checked_pack(self) -> dict[str, Any]:
        self._place.check()
        self._lost_state.check()
        packed = self._pack()
        if self._named_parts:
            self._named_parts.check()
        return packed

    def _pack(self) -> dict[str, Any]:
        packed = self._snapshot(wrappers := self._wrappers.records())
        packed |= {"first draws": self._first_draws, "plan": self.plan}
        packed["machines"] = np.array(self.machines, "<i4").tobytes()
        self._checkpoint.skip_alike(bool(wrappers))  # Elsewhere little is alike, and looking would delay the rest.
        return packed | {"registered": self._hooks.registered(), "hooks": self._hooks.record()}

    def _load(
        self, packed: Mapping[str, Any], keeps: Sequence[str] = (), is_anothers: bool = False
    ) -> tuple[Record, ...]:
        wrappers: list[Record] = []
        made = self._inventories.get("made")
        sharing = Sharing(packed["shared"], made.original_at) if made and "shared" in packed else None
        for name, inventory in self._inventories.items():
            if name in packed:
                kept = keeps if name == "state" else ()
                records = _formats.reader(inventory, packed).unpack(packed[name], packed, is_anothers, kept, sharing)
                wrappers += (Record(*each) for each in records or () if inventory.holds(each.parameters[0]))
        if "modes" in packed:
            _set_modes(packed["modes"])
        return tuple(wrappers)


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
