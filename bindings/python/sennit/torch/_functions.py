"""No commit holds a function. So a loop must leave those of the state as it has found them."""

from __future__ import annotations

import functools
import types
from typing import Any

import torch

from ._kinds import SCHEDULER, Fingerprint, Refusal, replacement
from ._moved_hooks import hooks_of

_CHANGED = """the {} at `{}` cannot be committed: a round of the loop has given it other {}, which a failure would \
undo. Set them before the loop, and let them ask `State` how to act"""

_OWNERS = torch.nn.Module, torch.nn.Parameter, torch.optim.Optimizer, SCHEDULER


class Functions:
    """It is given the state's objects by their paths as the loop begins, and is shown them at each commit."""

    def __init__(self, objects: dict[str, Any]):
        self._owners = {path: each for path, each in objects.items() if isinstance(each, _OWNERS)}
        self._first = {id(each): _functions_of(each) for each in self._owners.values()}

    def __call__(self, path: str, value: Any) -> None:
        first = value if id(value) in self._first else self._owners.get(path)
        if type(first) is not type(value):
            return
        if not _are_alike(_functions_of(value), self._first[id(first)]):
            raise TypeError(_CHANGED.format(type(value).__name__, path, "functions"))
        if value is not first and torch.is_tensor(value) and hooks_of(value):  # A new tensor would lose its hooks.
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
