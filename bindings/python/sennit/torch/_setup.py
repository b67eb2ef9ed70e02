"""Before its loop, `train` finds the first state. So it must say which value of an attribute it means."""

from __future__ import annotations

import contextlib
import functools
from collections.abc import Callable, Iterator
from typing import Any

import torch

from . import _inventory
from . import _kinds as kinds
from ._aliases import Aliases
from ._counts import Counts, is_asked_by_inventory
from ._reach import memory_of
from ._state import Keeper, State

_UNSAID = """before its loop, `train` must say which value of `state.{0}` it means. Write `state.saved.{0}` for a \
copy of the last commit's, as for a position to go on from. Write `state.first.{0}` for what every call finds alike, \
as for a constant, or for an object that the loop is to restore in place"""
_USE_STEPS = """In place of `while state.step < count` and `state.step += 1`, write:

    for step in state.steps(count):"""
_UNTRAINED = """`{0}` gets its committed values only as the loop begins. Write `state.first.restore` in place of \
`state.restore`, and until the loop read those values from `state.saved.{0}`"""
_TRAINED = *kinds.OWNERS, kinds.SCHEDULER, torch.nn.Parameter, *kinds.GENERATOR_CLASSES


def _is_trained(value: Any) -> bool:
    """A set-up reads these to make things from them, and not to learn where the training is."""
    parts = value.values() if type(value) is dict else value if type(value) in (list, tuple) else [value]
    return {isinstance(each, _TRAINED) or (torch.is_tensor(each) and each.requires_grad) for each in parts} == {True}


def aliases_of(train: Any, state: State, inventory: _inventory.Inventory) -> Aliases:
    parts = (
        (name, each) for name, held in vars(state).items() if not _is_trained(held) for each in inventory.data_in(held)
    )
    return Aliases([train, state], inventory, {memory_of(each): name for name, each in parts if not _is_trained(each)})


def require_trained(made_by_train: dict[str, Any]) -> None:
    for name in (name for name, each in made_by_train.items() if not _is_trained(each)):
        raise RuntimeError(_UNTRAINED.format(name))


class _First:
    def __init__(self, state: State, aliases: Aliases, counts: Counts):
        vars(self).update(_state=state, _aliases=aliases, _counts=counts)

    def restore(self, **made_by_train: Any) -> None:
        self._state._keeper.restore(made_by_train, True)

    def __getattr__(self, name: str) -> Any:
        self._aliases.allow(name)
        self._counts.allow(name)
        return () if name == "lost_ranks" else object.__getattribute__(self._state, name)

    def __setattr__(self, name: str, value: Any) -> None:
        setattr(self._state, name, value)


@contextlib.contextmanager
def setting_up(
    state: State, keeper: Keeper, aliases: Aliases, counts: Counts, copy_saved: Callable[[], Any]
) -> Iterator[Callable[[], object]]:
    """Goes round `train`, and gives the function that ends its set-up. Until then the state has a subclass that watches
    it, so the rounds pay nothing for that."""
    cls, own = type(state), vars(state)
    unsaid = {name for name, each in own.items() if not _is_trained(each)}
    views: dict[str, Callable[[], Any]] = {
        "first": lambda: _First(state, aliases, counts),
        "saved": functools.cache(copy_saved),
    }

    def read(state: State, name: str) -> Any:
        is_missing = name not in own and not (name in views or name.startswith("_") or hasattr(cls, name))
        # The commit may have what is missing, so `hasattr` must not just say no.
        if (name in unsaid or is_missing) and not is_asked_by_inventory():
            raise RuntimeError(_UNSAID.format(name) + (f". {_USE_STEPS}" if name == "step" else ""))
        return views[name]() if name in views and name not in own else cls.__getattribute__(state, name)

    def write(state: State, name: str, value: Any) -> None:
        if name == "step" and name not in unsaid and value != own[name]:
            raise RuntimeError(f"`train` counts its own steps, so a failure would cost all of them. {_USE_STEPS}")
        unsaid.discard(name)
        cls.__setattr__(state, name, value)

    def end() -> None:
        views.clear()
        state.__class__ = cls
        counts.close()
        aliases.begin_loop()

    members = {"__slots__": (), "__module__": cls.__module__, "__getattribute__": read, "__setattr__": write}
    state._keeper, state.__class__ = keeper, type(cls.__name__, (cls,), members | {"__qualname__": cls.__qualname__})
    try:
        yield end
    finally:
        aliases.allow()
        end()
        state._keeper = Keeper()
