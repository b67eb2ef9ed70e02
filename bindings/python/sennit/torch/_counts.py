"""Before the loop, optimizers and schedulers have their first counts, so a position derived from one would be wrong."""

from __future__ import annotations

import contextlib
import sys
from collections.abc import Iterator
from traceback import walk_stack
from typing import Any

import torch

from . import _inventory
from ._hook_variables import is_library
from ._kinds import SCHEDULER

_CLASSES = torch.optim.Optimizer, SCHEDULER
_COUNTS = "last_epoch", "_step_count", "state", "state_dict"
_READ = """before its loop, `train` has read `{}` of `state.{}`, which gives the first value in every call. For a \
position to go on from, read `state.saved.step`, or count in another attribute of `State`. If you mean the first \
value, {}"""


def is_asked_by_inventory() -> bool:
    """An inventory may call a `state_dict` of the program."""
    return any(frame.f_globals is vars(_inventory) for frame, _ in walk_stack(sys._getframe()))


class Counts(contextlib.ExitStack):
    """Refuses the program's own reads, by whatever name, until it is closed. torch must read them to make things."""

    def __init__(self) -> None:
        super().__init__()
        self._watched: dict[int, tuple[Any, str, str]] = {}  # By the `id`: the object, its attribute and the remedy.

    @contextlib.contextmanager
    def watching(self) -> Iterator[None]:
        with self:
            for cls in _CLASSES:
                self._watch_class(cls)
            yield

    def watch(self, inventory: _inventory.Inventory, remedy: str) -> None:
        for name, held in inventory.root.items():
            found = (each for each in inventory.data_in(held) if isinstance(each, _CLASSES))
            self._watched |= {id(each): (each, name, remedy.format(name)) for each in found}

    def allow(self, name: str) -> None:
        self._watched = {key: each for key, each in self._watched.items() if each[1] != name}

    def _watch_class(self, cls: Any) -> None:
        def read(owner: Any, name: str) -> Any:
            if name in _COUNTS and (watched := self._watched.get(id(owner))):
                if not is_library(sys._getframe(1).f_globals.get("__name__", "")) and not is_asked_by_inventory():
                    raise RuntimeError(_READ.format(name, *watched[1:]))
            return super(cls, owner).__getattribute__(name)

        cls.__getattribute__ = read
        self.callback(delattr, cls, "__getattribute__")
