"""A frozenset's order depends on how it was made, and it cannot be refilled. So a commit puts in its place the equal
one that a restore would make."""

from __future__ import annotations

import collections
import operator
from collections.abc import Iterable
from typing import Any

from .._hash_tables import lasting_order
from .._values import _fields_of
from ._kinds import COLLECTION, LEAVES, TABLE


def remake_frozen_sets_in(owner: Any) -> None:
    if isinstance(owner, dict):
        if pairs := _remade_parts(owner.items()):
            TABLE.put(owner, (None, *zip(*pairs)))
    elif isinstance(owner, (list, set, collections.deque)):
        if parts := _remade_parts(lasting_order(owner) if isinstance(owner, set) else owner):
            COLLECTION.put(owner, parts)
    elif not isinstance(owner, type):
        for name, each in _fields_of(owner).items():
            if (remade := _remade(each)) is not each:
                object.__setattr__(owner, name, remade)


def _remade(value: Any) -> Any:
    if type(value) is frozenset:
        return frozenset(map(_remade, lasting_order(value)))
    if type(value) is tuple or (isinstance(value, tuple) and hasattr(value, "_fields")):
        if parts := _remade_parts(value):
            return tuple.__new__(type(value), parts)
    return value


def _remade_parts(parts: Iterable[Any]) -> list[Any]:
    """Empty if none has a frozenset."""
    own = list(parts)
    remade = [] if LEAVES.issuperset(map(type, own)) else list(map(_remade, own))
    return remade if any(map(operator.is_not, own, remade)) else []
