"""Refuses a commit from which one of torch's own helpers could not go on as it would have without a failure."""

from __future__ import annotations

import contextlib
import gc
import itertools
import weakref
from collections.abc import Callable, Iterable, Iterator
from typing import Any

import torch
from torch.nn.parallel import DistributedDataParallel
from torch.utils.data import DataLoader
from torch.utils.data.dataloader import _BaseDataLoaderIter

from ._batches import Dealer
from ._hook_variables import variables_of
from ._inventory import Inventory
from ._kinds import GENERATOR_CLASSES, HOLDER, OPAQUE, SCALER, SCHEDULER, Fingerprint, kind_of
from ._outsiders import Outsiders, reached_from, state_of
from ._wrappers import replaced

_LOADER = """a DataLoader's iterator or its persistent workers cannot be committed: they are used on both sides of a \
commit, and after a failure would start again. Use the loader up in one round, without `persistent_workers`, or write:

    for batch in state.batches(dataset, batch_size, epochs=count):"""

_CARRIED_OVER = """a DataLoader's generator cannot be committed: it goes on from one round to the next, and `State` \
lacks it. Put it into the state, or seed it in each round"""

_OUTSIDE = """the loop's {} cannot be committed: it changes from round to round, and `State` lacks it, so a failure \
would not take it back. Put it into the state before calling `survive`, or pass it to `state.restore`"""

_HOOK = """a communication hook cannot be committed: its state has changed, and would start afresh after a failure. \
Use a hook without state, or keep the state in plain containers and tensors that are in `State` when `survive` is \
called"""


def _progress_of(helper: Any) -> Any:
    """Changes when the helper carries something new into its next use."""
    if isinstance(helper, _BaseDataLoaderIter):
        return ()  # Its batches are seen one by one.
    if isinstance(helper, torch.optim.Optimizer):
        moments = (
            each for kept in getattr(helper, "state", {}).values() if type(kept) is dict for each in kept.values()
        )
        return [(id(each), each._version) for each in moments if torch.is_tensor(each) and not each.is_inference()]
    return helper.state_dict() if isinstance(helper, SCALER) else getattr(helper, "last_epoch", None)


def _instances_of(classes: list[type]) -> Iterator[Any]:
    for cls in classes:
        classes += type.__subclasses__(cls)
    wanted, everything = set(map(id, classes)), gc.get_objects()
    return itertools.compress(everything, map(wanted.__contains__, map(id, map(type, everything))))


def _generators_of(loader: Any) -> list[Any]:
    parts = loader, loader.sampler, loader.batch_sampler, getattr(loader.batch_sampler, "sampler", None), loader.dataset
    return [
        each for part in parts for each in getattr(part, "__dict__", {}).values() if type(each) in GENERATOR_CLASSES
    ]


class LostState:
    """Serves one call of `train`. It watches the helpers whose only purpose is to carry something from one step to the
    next. `kept_by_hooks` gives what commits hold beside the inventories."""

    def __init__(self, inventories: Iterable[Inventory], kept_by_hooks: Callable[[], list[Any]] = list) -> None:
        self._inventories, self._kept_by_hooks = inventories, kept_by_hooks
        self._outsiders: Outsiders | None = None  # From when the loop begins.
        # The helpers that the state lacks, each with its progress at the last commit, or `None` if it is newer.
        self._outside: weakref.WeakKeyDictionary[Any, Any] = weakref.WeakKeyDictionary()
        self._loaders: weakref.WeakKeyDictionary[Any, int] = weakref.WeakKeyDictionary()  # Their `id`s, by iterator.
        self._refusal: str | None = None  # For the next commit.
        self._drawing: dict[Any, Any] = {}  # The generators of the loaders since the last commit, as they were then.
        self._left: dict[Any, Any] = {}  # Those that had moved by the last commit that had loaders, with their states.
        self._hooks: list[tuple[Any, Any]] = []  # Each hook and its state, with their mark when it was registered.

    def restores(self, value: Any) -> bool:
        """Whether commits restore that object in place."""
        return any(each.restores(value) for each in self._inventories)

    @contextlib.contextmanager
    def watching(self) -> Iterator[None]:
        iterate, fetch = DataLoader.__iter__, _BaseDataLoaderIter.__next__
        register = vars(DistributedDataParallel)["register_comm_hook"]

        def note_epoch(loader: Any) -> Any:
            for generator in _generators_of(loader):
                if generator not in self._drawing and not self.restores(generator):
                    self._drawing[generator] = state_of(generator)
            self._outside.setdefault(iterator := iterate(loader), None)  # Persistent workers keep their first iterator.
            self._loaders[iterator] = id(loader)
            return iterator

        def note_batch(iterator: Any) -> Any:
            """The iterator may be gone by the next commit."""
            batch = fetch(iterator)
            if self._outside.get(iterator) is not None:
                if not self._is_answered_for(iterator):
                    self._refusal = _LOADER
                del self._outside[iterator]
            return batch

        def note_hook(wrapper: Any, state: Any, hook: Any) -> None:
            register(wrapper, state, hook)
            self._hooks.append(((state, hook), self._mark_of((state, hook))))

        with replaced(DataLoader, "__iter__", note_epoch), replaced(_BaseDataLoaderIter, "__next__", note_batch):
            with replaced(DistributedDataParallel, "register_comm_hook", note_hook):
                yield

    def begin_loop(self) -> None:
        helpers = _instances_of([torch.nn.Module, torch.optim.Optimizer, SCALER, SCHEDULER, _BaseDataLoaderIter])
        held = {id(each) for inventory in self._inventories for each in inventory.objects() if self.restores(each)}
        found = [each for each in helpers if id(each) not in held]  # A commit may have dropped an original.
        self._outside.update((each, _progress_of(each)) for each in found if not isinstance(each, torch.nn.Module))
        modules = [each for each in found if isinstance(each, torch.nn.Module)]
        self._outsiders = Outsiders(modules, lambda each: id(each) in held)

    def check(self) -> None:
        if self._refusal:
            raise TypeError(self._refusal)
        self._check_generators()
        for helper, before in list(self._outside.items()):
            self._outside[helper] = now = _progress_of(helper)
            if before is not None and now != before:
                if not self._is_answered_for(helper):
                    raise TypeError(_OUTSIDE.format(type(helper).__name__))
                del self._outside[helper]
        if self._outsiders and (changed := self._outsiders.newly_changed()):
            held = set(map(id, reached_from([*(each.root for each in self._inventories), *self._kept_by_hooks()])))
            for each in changed:
                if id(each) not in held:
                    raise TypeError(_OUTSIDE.format(type(each).__name__))
        if any(self._mark_of(hook) != mark for hook, mark in self._hooks):
            raise TypeError(_HOOK)

    def _check_generators(self) -> None:
        """One has carried something over if a loader has moved it on from where an earlier round's had left it."""
        moved = {each: now for each, first in self._drawing.items() if (now := state_of(each)) != first}
        if any(self._left.get(each) == self._drawing[each] and not self._is_answered_for(each) for each in moved):
            raise TypeError(_CARRIED_OVER)
        self._left, self._drawing = moved or self._left, {}

    def _is_answered_for(self, helper: Any) -> bool:
        """Whether the state holds it, or an object with a `state_dict` of its own that has it as an attribute."""
        if isinstance(getattr(helper, "_dataset", None), Dealer):
            return True
        wanted = {id(helper), id(getattr(helper, "_dataset", helper)), dict(self._loaders).get(helper)}
        for inventory in self._inventories:
            for holder in (each for each in inventory.originals(object).values() if kind_of(each) is HOLDER):
                for held in holder, *getattr(holder, "__dict__", {}).values():
                    members = held.values() if type(held) is dict else held if type(held) in (list, tuple) else [held]
                    if not wanted.isdisjoint(map(id, members)):
                        return True
        return any(each.holds(helper) for each in self._inventories)

    def _mark_of(self, roots: tuple[Any, Any]) -> list[Any]:
        """Stands for all that a state and its hook reach, but for what commits restore."""
        marks: dict[int, Any] = {}
        named = (each.read() for each in variables_of(roots[1], self.restores))
        unread = [*roots, *(each for each in named if kind_of(each) is not OPAQUE)]
        while unread:
            if id(value := unread.pop()) in marks or self.restores(value):
                continue
            if isinstance(value, torch.Tensor):
                marks[id(value)] = id(value), value._version
            else:
                marks[id(value)] = (found := Fingerprint(value)).digest
                unread += found.parts
        return list(marks.values())
