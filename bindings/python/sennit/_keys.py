"""What plain data allows as a key of a mapping or as a member of a set.

Loading a table hashes and compares its keys, and a peer chose them. The program's own `__hash__` and `__eq__` could
take any time over such values, so only those of Python and NumPy may run. See journal/plain-keys.md.
"""

from __future__ import annotations

import itertools
from collections.abc import Sequence
from typing import Any

import numpy as np

_TRUSTED_PACKAGES = ("builtins", "enum", "numpy")
_SIMPLE_KINDS = frozenset((type(None), bool, int, float, complex, str, bytes))
_NUMPY_KINDS = (np.generic, np.dtype)


def check_classes(keys: Sequence[Any]) -> set[type]:
    """Returns the classes of the keys and their parts. Raises `TypeError` if one has its own hash or comparison."""
    kinds: set[type] = set()
    while keys:
        kinds.update(map(type, keys))
        keys = [part for key in keys if isinstance(key, tuple | frozenset) for part in key]
    for kind in kinds - _SIMPLE_KINDS:
        if _has_own(kind, "__hash__") or _has_own(kind, "__eq__"):
            raise TypeError(
                f"a {kind.__qualname__} has its own hash or comparison, so it is not plain data as a key or as a "
                "member of a set: use a tuple, a named tuple or a string there"
            )
    return kinds


def check_received(keys: Sequence[Any]) -> None:
    """As `check_classes`, and raises `ValueError` if NumPy would compare one of its scalars with a container.

    NumPy makes an array of whatever it is compared with, and a range of a few bytes can make a huge one. Only keys
    with equal hashes are compared. Honest ones, such as (-1, 0) and (-2, 0), differ in their scalars alone."""
    if any(issubclass(kind, _NUMPY_KINDS) for kind in check_classes(keys)):
        for _, group in itertools.groupby(sorted(keys, key=hash), hash):
            first, *others = group
            if others and set(map(_nesting_of, others)) != {_nesting_of(first)}:
                raise ValueError("keys with the same hash are not nested alike")


def _has_own(kind: type, method: str) -> bool:
    owner = next(base for base in kind.__mro__ if method in vars(base))
    return owner.__module__.partition(".")[0] not in _TRUSTED_PACKAGES


def _nesting_of(key: Any) -> str:
    """Equal for two keys only if comparing them pairs each scalar with another scalar."""
    if isinstance(key, tuple):
        return f"({','.join(map(_nesting_of, key))})"
    if isinstance(key, frozenset):  # Two sets pair their members by hash.
        return "{" + ",".join(sorted(f"{hash(member)}:{_nesting_of(member)}" for member in key)) + "}"
    return "scalar" if isinstance(key, (*_SIMPLE_KINDS, *_NUMPY_KINDS)) else "object"
