"""Finds what a data set can read of the state, and tells whether that has changed."""

from __future__ import annotations

import functools
import gc
import types
import zlib
from typing import Any

import numpy as np
import torch
from torch.utils.data import Dataset

from . import _kinds as kinds
from ._generators import global_generators
from ._hook_variables import is_library, is_of_a_library, names_in
from ._state import State
from ._storages import StorageWriter, View, storage_of


def memory_of(value: Any) -> int:
    """It is the same for all views of a tensor."""
    is_dense = type(value) in (torch.Tensor, torch.nn.Parameter) and value.layout is torch.strided
    return (is_dense and storage_of(value).data_ptr()) or id(value)


def reachable(roots: list[Any], names: set[str]) -> list[Any]:
    """All that the roots refer to, however indirectly. It follows only the globals, and the attributes of a `State` or
    a Python module, that the program's code among them names. Those are added to `names`."""
    scopes, seen, unread = [], {}, list(roots)
    while unread:
        if (cls := type(value := unread.pop())) not in kinds.LEAVES and id(value) not in seen:
            seen[id(value)] = value
            unread += referents_of(value, names)
            if issubclass(cls, State) or (issubclass(cls, types.ModuleType) and not is_of_a_library(value)):
                scopes.append(value)
        if not unread:
            named = (vars(scope).get(name) for scope in scopes for name in names)
            unread += (each for each in named if type(each) not in kinds.LEAVES and id(each) not in seen)
    return list(seen.values())


class Reach:
    """The `held` objects and the generators that are `reachable` from the roots."""

    def __init__(self, roots: list[Any], held: list[Any]):
        self._names: set[str] = set()
        wanted, found = set(map(memory_of, held)), reachable(roots, self._names)
        self._states = [each for each in found if issubclass(type(each), State)]
        found = [each for each in found if memory_of(each) in wanted or type(each) in kinds.GENERATOR_CLASSES]
        self._objects = [each for each in found if id(each) not in map(id, global_generators())]

    def __call__(self) -> list[Any]:
        """Stands for all that those hold now."""
        marks: list[Any] = []
        seen: dict[int, Any] = {}
        attributes = [[vars(state).get(name) for name in self._names] for state in self._states]
        unread: list[Any] = [(self._objects, attributes)]
        storages = StorageWriter()
        while unread:
            if id(value := unread.pop()) not in seen and (kind := kinds.kind_of(value)):
                seen[id(value)] = value
                if kind is kinds.DENSE:
                    marks.append((view := View.of(value), storages.add(value, view)))
                marks.append((found := kinds.Fingerprint(kind.read(value))).digest)
                unread += found.parts
        return [*marks, *map(zlib.crc32, storages.buffers().values())]


class Variables:
    """Those of the roots and of all that they refer to: attributes, closures and the globals that the program's code
    names. The program may copy a value of the state into one. In containers it follows only data sets and what can be
    called, since the rest may be millions of samples."""

    def __init__(self, roots: list[Any]):
        self._names: set[str] = set()
        seen, unread = {}, list(roots)
        while unread:
            cls = type(value := unread.pop())
            if cls in kinds.LEAVES or id(value) in seen or issubclass(cls, State):
                continue
            if issubclass(cls, (type, types.ModuleType)) and is_of_a_library(value):
                continue
            seen[id(value)] = value
            if issubclass(cls, (list, tuple, dict)):
                unread += (each for each in gc.get_referents(value) if callable(each) or Dataset in type(each).__mro__)
            elif issubclass(cls, (type, types.FunctionType, types.MethodType, functools.partial, property)):
                unread += referents_of(value, self._names)
            elif not issubclass(cls, types.ModuleType):
                unread += cls, *attributes_of(value).values()
        self._owners = list(seen.values())
        self._first = self._values()

    def have_changed(self) -> bool:
        now = self._values()
        return len(now) != len(self._first) or not all(
            one is other or (type(one) is type(other) and type(one) in kinds.LEAVES and one == other)
            for one, other in zip(now, self._first)
        )

    def _values(self) -> list[Any]:
        values: list[Any] = []
        for owner in self._owners:
            if type(owner) is types.FunctionType:
                values += referents_of(owner, set())
            else:
                reads_all = callable(owner) and is_of_a_library(owner)  # The names in a library's code are not known.
                values += (each for name, each in attributes_of(owner).items() if reads_all or name in self._names)
        return values


def attributes_of(value: Any) -> dict[str, Any]:
    """It runs none of the object's code."""
    try:
        return dict(object.__getattribute__(value, "__dict__"))
    except (AttributeError, TypeError):
        return {}


def referents_of(value: Any, all_names: set[str]) -> list[Any]:
    """It adds the names in a function of the program to `all_names`."""
    if (cls := type(value)) is types.FunctionType:
        names = set() if is_library(value.__globals__.get("__name__", "")) else names_in(value)
        all_names |= names
        return [*kinds.kept_by(value), *vars(value).values(), *map(value.__globals__.get, sorted(names))]
    if issubclass(cls, (State, types.ModuleType, types.FrameType)):
        return [cls]  # A subclass of `State` may have methods and properties.
    if issubclass(cls, type):
        return [] if is_of_a_library(value) else [*vars(value).values(), *value.__bases__]
    return [value.base] if issubclass(cls, np.ndarray) else gc.get_referents(value)
