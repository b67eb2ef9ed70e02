"""Refuses the variables of a program that a load would leave with an object which the state no longer has."""

from __future__ import annotations

import contextlib
import gc
import inspect
import weakref
from collections.abc import Iterable, Iterator
from typing import Any

import numpy as np
import torch

from . import _kinds as kinds
from ._inventory import Inventory
from ._outsiders import reached_from
from ._place import frames_of_program
from ._wrappers import replaced

_REPLACED = """the program keeps a tensor or an array of `{}`, whose `load_state_dict` has replaced that, as it would \
after a failure. Let it `copy_` into its own, or keep a copy, or ask the object for it in each round"""
_MOVED = """the variable `{0}` cannot be committed: a round has moved it to a new `{1}`, but after a failure it \
would name the old one. Change that in place, or ask the state in each round and `del {0}` before the loop"""
_OPENED = """`train` has got an iterator from `{}` before the loop has restored that, so after a failure it would \
begin at the first position. Iterate over `itertools.chain` of the object, or make its `__iter__` a generator"""


class LentTensors:
    """Those of the objects whose own `load_state_dict` restores them. Make it before a load."""

    def __init__(self, inventories: Iterable[Inventory]):
        self._inventories = list(inventories)
        self._tensors = [
            (path, weakref.ref(each))
            for inventory in self._inventories
            for path, holder in inventory.by_path().items()
            if kinds.kind_of(holder) is kinds.HOLDER
            for each in reached_from([holder], lambda cls: not issubclass(cls, kinds.OWNERS))
            if issubclass(type(each), (torch.Tensor, np.ndarray)) and not inventory.knows(each)
        ]

    def require_kept(self) -> None:
        tensors, self._tensors = self._tensors, []  # Later loads replace other tensors.
        held = set(map(id, reached_from(each.root for each in self._inventories))) if tensors else set()
        if left := [(path, weak) for path, weak in tensors if weak() is not None and id(weak()) not in held]:
            gc.collect()
        for path in (path for path, weak in left if weak() is not None):
            raise TypeError(_REPLACED.format(path))


class OpenedIterators(contextlib.ExitStack):
    """Those that the set-up gets from objects with their own `load_state_dict`. A generator function reads nothing
    until the first round, but any other `__iter__` may read the position at once. It watches until it is closed."""

    def __init__(self) -> None:
        super().__init__()
        self._paths: dict[int, str] = {}
        self._classes: set[type] = set()
        self._opened: weakref.WeakKeyDictionary[Any, str] = weakref.WeakKeyDictionary()

    def watch(self, inventory: Inventory) -> None:
        for path, holder in inventory.by_path().items():
            owners = (cls for cls in type(holder).__mro__ if "__iter__" in vars(cls))
            if kinds.kind_of(holder) is kinds.HOLDER and (cls := next(owners, None)):
                self._paths[id(holder)] = path
                if cls not in self._classes:
                    self._watch_class(cls)

    def require_none(self) -> None:
        self.close()
        if self._opened:
            gc.collect()
        for path in (path for each, path in self._opened.items() if each.gi_frame is not None):
            raise TypeError(_OPENED.format(path))

    def _watch_class(self, cls: type) -> None:
        def note(holder: Any) -> Iterator[Any]:
            iterator: Iterator[Any] = iterate(holder)
            if iterator is not holder and id(holder) in self._paths:
                iterator = (each for each in iterator)  # Not every iterator can have a weak reference.
                self._opened[iterator] = self._paths[id(holder)]
            return iterator

        self._classes.add(cls)
        if inspect.isfunction(iterate := vars(cls)["__iter__"]) and not inspect.isgeneratorfunction(iterate):
            self.enter_context(replaced(cls, "__iter__", note))


class NamedParts:
    """The variables of the running functions that name data of the state as the loop begins. Every call gives them the
    same objects, so none may follow the new object that a round puts in the place of its own."""

    def __init__(self, inventories: Iterable[Inventory]):
        self._inventories = list(inventories)
        places = {id(each): place for place, each in self._by_place().items()}
        self._variables = [
            (depth, name, each, places[id(each)])
            for depth, frame in enumerate(frames_of_program())
            for name, each in frame.f_locals.items()
            if id(each) in places
        ]

    def check(self) -> None:
        frames = frames_of_program() if self._variables else []
        for at, (depth, name, last, place) in enumerate(self._variables):
            if (now := frames[depth].f_locals.get(name)) is not last and now is not None:
                if self._by_place().get(place) is now:
                    raise TypeError(_MOVED.format(name, place[1]))
                self._variables[at] = depth, name, now, place

    def _by_place(self) -> dict[tuple[int, str], Any]:
        return {
            (number, path): each
            for number, inventory in enumerate(self._inventories)
            for path, each in inventory.by_path().items()
            if isinstance(kinds.kind_of(each), (kinds.Container, kinds.Tensor))
        }
