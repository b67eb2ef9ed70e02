"""Finds what a data set can read of the state, and tells whether that has changed."""

from __future__ import annotations

import gc
import types
import zlib
from typing import Any

import numpy as np
import torch

from . import _kinds as kinds
from ._generators import global_generators
from ._hook_variables import is_library, is_of_a_library, names_in
from ._state import State
from ._storages import StorageWriter, View, storage_of


def _memory_of(value: Any) -> int:
    """It is the same for all views of a tensor."""
    is_dense = type(value) in (torch.Tensor, torch.nn.Parameter) and value.layout is torch.strided
    return (is_dense and storage_of(value).data_ptr()) or id(value)


class Reach:
    """The `held` objects and the generators that the roots refer to, however indirectly. It follows only the
    globals, and the attributes of a `State` or a Python module, that the program's code among them names."""

    def __init__(self, roots: list[Any], held: list[Any]):
        wanted = set(map(_memory_of, held))
        self._objects: list[Any] = []
        self._names: set[str] = set()
        scopes, seen, unread = [], {}, list(roots)
        while unread:
            if (cls := type(value := unread.pop())) not in kinds.LEAVES and id(value) not in seen:
                seen[id(value)] = value
                if issubclass(cls, (State, types.ModuleType)):
                    scopes += [value] if issubclass(cls, State) or not is_of_a_library(value) else []
                else:
                    self._objects += [value] if _memory_of(value) in wanted or cls in kinds.GENERATOR_CLASSES else []
                    unread += self._referents_of(value)
            if not unread:
                named = (vars(scope).get(name) for scope in scopes for name in self._names)
                unread += (each for each in named if type(each) not in kinds.LEAVES and id(each) not in seen)
        self._states = [each for each in scopes if isinstance(each, State)]
        self._objects = [each for each in self._objects if id(each) not in map(id, global_generators())]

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

    def _referents_of(self, value: Any) -> list[Any]:
        if (cls := type(value)) is types.FunctionType:
            names = set() if is_library(value.__globals__.get("__name__", "")) else names_in(value)
            self._names |= names
            return [*kinds.kept_by(value), *vars(value).values(), *map(value.__globals__.get, names)]
        if issubclass(cls, type):
            return [] if is_of_a_library(value) else [*vars(value).values(), *value.__bases__]
        return [value.base] if issubclass(cls, np.ndarray) else gc.get_referents(value)
