"""The formats of a commit, which docs/internals/checkpoint-format.md describes.

A commit names objects by the paths on which a walk of the state finds them, so an older one needs the walk of its time.
"""

from __future__ import annotations

import types
from collections.abc import Mapping
from typing import Any

from .. import _values
from . import _kinds as kinds
from ._inventory import Inventory

CURRENT = b"5"


class _Format3(Inventory):
    """It did not look into pickled objects, but for their tensors, models and generators."""

    def _kind_of(self, value: Any) -> kinds.Kind | None:
        return kinds.kind_of(value)


class _Format2(_Format3):
    """It knew a parameter by its place in a list, if that came first, and had no names for views of parameters."""

    is_older = True


class _Format1(_Format2):
    """It looked only into the closures of functions, and not into the functions of a scheduler."""

    def _read(self, kind: kinds.Kind, value: Any) -> Any:
        if kind is kinds.OPAQUE:
            return kinds.Fingerprint(value, only_closures=True)
        contents = kind.read(value)
        if kind is kinds.HOLDER:
            members, lent = contents
            return {name: each for name, each in members.items() if not isinstance(each, types.FunctionType)}, lent
        return contents


def reader(inventory: Inventory, commit: Mapping[str, Any]) -> Inventory:
    """An older commit comes from disk, and so is first read while the objects are still where the program put them."""
    if "format" in commit:
        if commit["format"] not in (b"3", b"4", CURRENT):
            number = bytes(commit["format"]).decode(errors="replace")
            raise RuntimeError(f"the commit has format {number}, which only a later release of Sennit can read")
        if commit["format"] != b"3" or not inventory.allow_pickle:
            return inventory
    if inventory.older is None:
        walk = _Format3 if "format" in commit else _Format2 if "hooks" in commit else _Format1
        inventory.older = walk(inventory.root, inventory.allow_pickle, inventory.beside)
        inventory.older._adopted = inventory._adopted
    return inventory.older


def first_draws(commit: Mapping[str, Any]) -> dict[str, Any]:
    """The states in which the first call of `train` found the generators, by their paths."""
    if "first draws" in commit:
        return dict(_values.loads(commit["first draws"]))
    before_loop = _values.loads(commit["route"])[2] if "route" in commit else {}
    before_restore = _values.loads(commit["way back"])[1] if "way back" in commit else {}
    return {path: each[0] for path, each in before_loop.items()} | dict(before_restore)
