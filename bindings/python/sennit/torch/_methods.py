"""A failure takes back the methods that `train` has set on models and optimizers. The next call must set them again.

So a survivor calls `train` with the methods that a replacement has. None is ever given back, since nothing tells which
part of the set-up should have it. journal/methods-of-train.md has the other rules that were tried.
"""

from __future__ import annotations

import contextlib
from collections.abc import Callable, Iterator
from typing import Any

import torch

from . import _kinds as kinds
from ._inventory import Inventory
from ._wrappers import replaced

_OWNERS = torch.nn.Module, torch.optim.Optimizer
_MISSING = """a failure removes the methods that `train` has set, and this call has not set `{}` again. Set it in \
every call, or else before `survive`"""


class Methods:
    """Serves all calls of `train`. Methods go by their paths."""

    def __init__(self, state: Inventory):
        self._state = state
        owners = (each for each in state.originals(*_OWNERS).values() if kinds.kind_of(each) is kinds.ATTRIBUTES)
        self._first = [(each, kinds.methods_of(each)) for each in owners]
        self.of_loop: list[str] | None = None  # Those with which a loop of this process has last begun.
        # Those taken back before any loop. The set-up may only borrow them, so they need not last until the loop.
        self._of_setup: set[str] = set()
        self._watch = contextlib.ExitStack()

    @contextlib.contextmanager
    def watching(self) -> Iterator[None]:
        with self._watch:
            for cls in _OWNERS if self._of_setup else ():
                self._watch.enter_context(replaced(cls, "__setattr__", self._noting(cls.__setattr__)))
            yield

    def require_set_again(self) -> None:
        for path in sorted(self._of_setup.union(self.of_loop or ()).difference(self._of_train())):
            raise RuntimeError(_MISSING.format(path))

    def begin_loop(self) -> None:
        self._watch.close()
        self.require_set_again()
        self.of_loop, self._of_setup = self._of_train(), set()

    def take_back(self) -> None:
        if self.of_loop is None:
            self._of_setup.update(self._of_train())
        for owner, methods in self._first:
            for name in kinds.methods_of(owner):
                del vars(owner)[name]
            vars(owner).update(methods)

    def _of_train(self) -> list[str]:
        return [
            f"{self._state.path_of(owner)}.{name}"
            for owner, first in self._first
            for name, each in kinds.methods_of(owner).items()
            if (own := kinds.replacement(owner, name, each)) is not None
            if own is not kinds.replacement(owner, name, first.get(name))
        ]

    def _noting(self, assign: Callable[..., None]) -> Callable[..., None]:
        def note(owner: Any, name: str, value: Any) -> None:
            assign(owner, name, value)
            if kinds.replacement(owner, name, value) is not None:
                self._of_setup.difference_update(self._of_train())

        return note
