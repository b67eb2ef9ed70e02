"""Finds the modules and random generators that a loop changes although `State` lacks them."""

from __future__ import annotations

import collections
import functools
import sys
import types
import weakref
import zlib
from collections.abc import Callable, Iterable, Iterator
from typing import Any

import torch

from .. import _values
from ._hook_variables import is_library
from ._kinds import GENERATOR, GENERATOR_CLASSES, LEAVES
from ._reach import attributes_of


def state_of(generator: Any) -> Any:
    return _values.dumps(GENERATOR.read(generator))


def reached_from(roots: Iterable[Any], enters: Callable[[type], bool] = lambda _: True) -> Iterator[Any]:
    """The roots, and all that their containers and attributes hold. It runs none of their code."""
    seen, unread = {}, list(roots)
    while unread:
        if (cls := type(value := unread.pop())) in LEAVES or id(value) in seen:
            continue
        seen[id(value)] = value
        yield value
        if issubclass(cls, dict):
            unread += dict.values(value)
        elif cls in (list, tuple, collections.deque):
            unread += () if LEAVES.issuperset(map(type, value)) else value
        elif not issubclass(cls, (type, types.ModuleType)) and enters(cls):
            unread += attributes_of(value).values()


def _generators_of_program() -> Iterator[Any]:
    """Those that its running functions can reach. Libraries have their own, as for the names of files."""

    @functools.cache
    def enters(cls: type) -> bool:
        holds_data = issubclass(cls, (torch.nn.Module, torch.utils.data.Dataset, types.SimpleNamespace))
        return holds_data or not is_library(str(cls.__module__))

    roots: list[Any] = []
    frame: types.FrameType | None = sys._getframe()
    while frame is not None:
        if not is_library(frame.f_globals.get("__name__", "")):
            roots += *frame.f_locals.values(), *frame.f_globals.values()
        frame = frame.f_back
    return (each for each in reached_from(roots, enters) if type(each) in GENERATOR_CLASSES)


def _seed_of(generator: Any) -> int | None:
    return generator.initial_seed() if isinstance(generator, torch.Generator) else None


class Outsiders:
    """Serves one loop. `restores` tells whether commits put an object back."""

    def __init__(self, modules: Iterable[Any], restores: Callable[[Any], bool]):
        self._restores, self._looks = restores, 0
        self._modules = [(weakref.ref(each), *marks) for each in modules if (marks := self._marks_of(each))[0]]
        # Each with its seed and its state at the last look, and whether it had moved on from that seed before.
        self._generators = {
            each: (_seed_of(each), state_of(each), False) for each in _generators_of_program() if not restores(each)
        }

    def newly_changed(self) -> list[Any]:
        """Call at each commit. It gives each object only once."""
        self._looks += 1
        return [*self._changed_modules(), *self._moving_generators()]

    def _changed_modules(self) -> Iterator[Any]:
        """A write through `data` moves no version. To see it costs reading all weights, so that is done ever rarer."""
        reads_all = self._looks & (self._looks - 1) == 0
        watched, self._modules = self._modules, []
        for weak, versions, checksums in watched:
            if (module := weak()) is not None:
                is_due = reads_all or _versions_of(self._tensors_of(module)) != versions
                now = self._marks_of(module) if is_due else (versions, checksums)
                if now[1] == checksums:
                    self._modules.append((weak, *now))
                else:
                    yield module

    def _moving_generators(self) -> Iterator[Any]:
        """One that gets the same seed before each use differs only once, from its first state."""
        for generator, (seed, state, had_moved) in list(self._generators.items()):
            if (now := state_of(generator)) != state:
                keeps_seed = _seed_of(generator) == seed
                self._generators[generator] = _seed_of(generator), now, keeps_seed
                if had_moved and keeps_seed:
                    del self._generators[generator]
                    yield generator

    def _tensors_of(self, module: Any) -> list[torch.Tensor]:
        """Its own part of a `state_dict`, as far as commits lack that."""
        own = vars(module)
        tables = [table for name in ("_parameters", "_buffers") if isinstance(table := own.get(name), dict)]
        return [
            each
            for table in tables
            for name, each in table.items()
            if type(each) in (torch.Tensor, torch.nn.Parameter) and name not in own["_non_persistent_buffers_set"]
            if each.is_cpu and each.layout is torch.strided and not (each.is_quantized or self._restores(each))
        ]

    def _marks_of(self, module: Any) -> tuple[Any, list[int]]:
        tensors = self._tensors_of(module)
        copies = (torch.empty(each.numel(), dtype=each.dtype).copy_(each.detach().reshape(-1)) for each in tensors)
        return _versions_of(tensors), [zlib.crc32(each.view(torch.uint8).numpy()) for each in copies if len(each)]


def _versions_of(tensors: list[torch.Tensor]) -> list[tuple[int, int]]:
    return [(each.data_ptr(), 0 if each.is_inference() else each._version) for each in tensors]
