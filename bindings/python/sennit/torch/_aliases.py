"""The program's own names for data of the state would give first values before the loop, with no word said."""

from __future__ import annotations

import contextlib
import types
from collections.abc import Callable, Iterator
from typing import Any, NoReturn

import torch

from ._hook_variables import Variable, entry, is_library, slot
from ._inventory import Inventory
from ._reach import attributes_of, memory_of, reachable, referents_of
from ._state import State

_OWN_NAME = """before its loop, `train` {1} `state.{0}` by a name of its own, which gives the first value. Where you \
mean the last commit's, read `state.saved.{0}`. To use the object itself, ask for `state.first.{0}` before that"""
_USES = "getattribute setattr delattr getitem setitem delitem len iter next contains eq call repr index float".split()


def _stand_in(name: str) -> Any:
    """The name of its class is for the errors in which Python or torch refuse it themselves."""

    def refuse(*_: Any, **__: Any) -> NoReturn:
        raise RuntimeError(_OWN_NAME.format(name, "has used"))

    return type(f"alias that needs `state.first.{name}`", (), {f"__{each}__": refuse for each in _USES})()


def _item(owner: list[Any], at: int) -> Variable:
    return Variable((id(owner), at), "", lambda: at < len(owner) and owner[at], lambda new: owner.__setitem__(at, new))


def _variables_in(owner: Any, is_wanted: Callable[[Any], bool]) -> list[Variable]:
    if (cls := type(owner)) is types.FunctionType:
        cells = (slot("", each, "cell_contents") for each in owner.__closure__ or ())
        named = {} if is_library(owner.__globals__.get("__name__", "")) else owner.__globals__
        return [*(each for each in cells if is_wanted(each.read())), *_variables_in(named, is_wanted)]
    if cls is list:
        return [_item(owner, at) for at, each in enumerate(owner) if is_wanted(each)]
    table = owner if cls is dict else attributes_of(owner)
    keys = [key for key, each in table.items() if is_wanted(each)]
    return [
        slot("", owner, key) if issubclass(cls, type) else entry("", table if cls is dict else vars(owner), key)
        for key in keys
    ]


class Aliases:
    """Serves one set-up. `data` has the attribute for each such object, by its `memory_of`. A variable that names one
    holds a stand-in, which refuses every use. A tuple or a bound method cannot, so to reach one there is refused."""

    def __init__(self, roots: list[Any], state: Inventory, data: dict[int, str]):
        # A model's attributes are names of the program. The tables in it, as of its buffers, are the state's own.
        inner = {id(each) for each in state.objects() if not isinstance(each, torch.nn.Module)}
        found = reachable(roots, set()) if data else []
        owners = [each for each in found if id(each) not in inner and not issubclass(type(each), State)]
        self._swaps: dict[Any, tuple[str, Variable, Any, Any]] = {}
        for owner in owners:
            for each in _variables_in(owner, lambda value: memory_of(value) in data):
                name = data[memory_of(value := each.read())]
                self._swaps[each.identity] = name, each, value, _stand_in(name)
        self._swap(True)
        parts = (part for each in owners if memory_of(each) not in data for part in referents_of(each, set()))
        self._fixed = {data[memory] for memory in map(memory_of, parts) if memory in data}

    def allow(self, name: str | None = None) -> None:
        """By default, those of all attributes."""
        self._swap(False)
        self._swaps = {key: each for key, each in self._swaps.items() if name not in (None, each[0])}
        self._fixed = {each for each in self._fixed if name not in (None, each)}
        self._swap(True)

    def begin_loop(self) -> None:
        for name in sorted(self._fixed):
            raise RuntimeError(_OWN_NAME.format(name, "may have read"))
        self.allow()

    @contextlib.contextmanager
    def lifted(self) -> Iterator[None]:
        self._swap(False)
        swaps, self._swaps = self._swaps, {}
        try:
            yield
        finally:
            self._swaps = swaps
            self._swap(True)

    def _swap(self, hides: bool) -> None:
        for _, variable, value, stand_in in self._swaps.values():
            if variable.write and variable.read() is (value if hides else stand_in):
                variable.write(stand_in if hides else value)
