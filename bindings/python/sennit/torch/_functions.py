"""No commit holds a function. So a loop must begin with the methods that its objects had before `survive`, and leave
those and all other functions of the state as it has found them. journal/methods-of-train.md has other rules."""

from __future__ import annotations

import contextlib
import functools
import types
from collections.abc import Callable, Iterator
from typing import Any

import torch

from ._hook_variables import is_of_a_framework
from ._inventory import Inventory
from ._kinds import ATTRIBUTES, OWNERS, SCHEDULER, Fingerprint, Refusal, hooks_of, kind_of, methods_of, replacement
from ._wrappers import replaced

_CHANGED = """the {} at `{}` cannot be committed: a round of the loop has given it other {}, which a failure would \
undo. Set them before the loop, and let them ask `State` how to act"""
_SET = """`train` has set the method `{}`, which a failure could not keep as it is. Move that line before `survive`. \
The method may ask `State` or `torch.distributed` how to act"""
_WATCHED = *OWNERS, torch.nn.Parameter, SCHEDULER


class Methods:
    """Serves all calls of `train`, whose set-up may only borrow a method. Methods go by their paths."""

    def __init__(self, state: Inventory):
        owners = {path: each for path, each in state.originals(*OWNERS).items() if kind_of(each) is ATTRIBUTES}
        self._first = [(path, each, methods_of(each), _functions_of(each)) for path, each in owners.items()]
        self.paths = [f"{path}.{name}" for path, *_, functions in self._first for name in functions]
        # Those that a failure has taken back before any loop, until the next set-up shows that it only borrows them.
        self._of_setup: set[str] = set()
        self._has_looped, self._watch = False, contextlib.ExitStack()

    @contextlib.contextmanager
    def watching(self) -> Iterator[None]:
        with self._watch:
            for cls in OWNERS if self._of_setup else ():
                self._watch.enter_context(replaced(cls, "__setattr__", self._noting(cls.__setattr__)))
            yield
        for path in sorted(self._of_setup.difference(self._of_train())):
            raise RuntimeError(_SET.format(path))

    def begin_loop(self) -> None:
        self._watch.close()
        for path in *self._of_train(), *sorted(self._of_setup):
            raise RuntimeError(_SET.format(path))
        self._has_looped = True

    def take_back(self) -> None:
        self._of_setup.update(() if self._has_looped else self._of_train())
        for _, owner, methods, _ in self._first:
            for name in methods_of(owner):
                del vars(owner)[name]
            vars(owner).update(methods)

    def _of_train(self) -> list[str]:
        return [
            f"{path}.{name}"
            for path, owner, _, first in self._first
            for name, each in _functions_of(owner).items()
            if each is not first.get(name) and name in methods_of(owner)
        ]

    def _noting(self, assign: Callable[..., None]) -> Callable[..., None]:
        def note(owner: Any, name: str, value: Any) -> None:
            assign(owner, name, value)
            if replacement(owner, name, value) is not None:
                self._of_setup.difference_update(self._of_train())

        return note


class Functions:
    """It is given the state's objects by their paths as the loop begins, and is shown them at each commit."""

    def __init__(self, objects: dict[str, Any]):
        self._owners = {path: each for path, each in objects.items() if isinstance(each, _WATCHED)}
        self._first = {id(each): _functions_of(each) for each in self._owners.values()}

    def __call__(self, path: str, value: Any) -> None:
        first = value if id(value) in self._first else self._owners.get(path)
        if type(first) is not type(value):
            return
        if not _are_alike(_functions_of(value), self._first[id(first)]):
            raise TypeError(_CHANGED.format(type(value).__name__, path, "functions"))
        hooks = hooks_of(value) if value is not first and torch.is_tensor(value) else ()  # A new one would lose them.
        if not all(is_of_a_framework(hook) for *_, hook in hooks):
            raise TypeError(_CHANGED.format(type(value).__name__, path, "hooks"))


def _functions_of(owner: Any) -> dict[Any, Any]:
    """A scheduler's rules, or what stands in for the methods of a module or an optimizer."""
    if isinstance(owner, SCHEDULER):
        lists = ((name, held if type(held) is list else [held]) for name, held in vars(owner).items())
        classes = functools.partial, types.MethodType
        return {(name, at): each for name, held in lists for at, each in enumerate(held) if isinstance(each, classes)}
    if torch.is_tensor(owner):
        return {}
    return {name: each for name, held in vars(owner).items() if (each := replacement(owner, name, held)) is not None}


def _are_alike(some: dict[Any, Any], others: dict[Any, Any]) -> bool:
    try:
        return some.keys() == others.keys() and all(
            each is others[key] or Fingerprint(each).digest == Fingerprint(others[key]).digest
            for key, each in some.items()
        )
    except Refusal:
        return False
