"""The formats of a commit, which docs/internals/checkpoint-format.md describes.

A commit names objects by the paths on which a walk of the state finds them, so an older one needs the walk of its time.
"""

from __future__ import annotations

import types
from collections.abc import Mapping
from typing import Any

import torch

from .. import _values
from . import _kinds as kinds
from ._hook_variables import is_of_a_framework
from ._inventory import Inventory

CURRENT = b"5"

_UNCLEAR = """the commit on disk is of an earlier release, and lacks `state.{0}`. If the program has gained that \
since, give `survive` the argument `added=["{0}"]`. If its loop had deleted it, give `deleted=["{0}"]`"""
_OTHER_HOOKS = """a round of the job that wrote the folder had replaced `{}`, and the new one had the hooks {}. Give \
it those before the loop"""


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
    if (number := bytes(commit.get("format", b"")).decode(errors="replace")) not in ("", "3", "4", "5"):
        raise RuntimeError(f"the commit has format {number}, which only a later release of Sennit can read")
    if "state" not in commit or number in ("4", "5") or (number == "3" and not inventory.allow_pickle):
        return inventory
    if inventory.older is None:
        walk = _Format3 if "format" in commit else _Format2 if "hooks" in commit else _Format1
        inventory.older = walk(inventory.root, inventory.allow_pickle, inventory.beside)
        inventory.older.adopted = inventory.adopted
    return inventory.older


def first_draws(commit: Mapping[str, Any]) -> dict[str, Any]:
    """The states in which the first call of `train` found the generators, by their paths."""
    if "first draws" in commit:
        return dict(_values.loads(commit["first draws"]))
    before_loop = _values.loads(commit["route"])[2] if "route" in commit else {}
    before_restore = _values.loads(commit["way back"])[1] if "way back" in commit else {}
    return {path: each[0] for path, each in before_loop.items()} | dict(before_restore)


def added_to(commit: Mapping[str, Any], names: list[str], told: Mapping[str, list[str]]) -> list[str]:
    """Which of these first attributes, all of which the commit lacks, are newer than the job that made it."""
    if "names" in commit:
        return [each for each in names if each not in ("epoch", "sample", *_values.loads(commit["names"]))]
    known = "epoch", *told.get("deleted", ())
    for name in (each for each in names if each not in ("sample", *known, *told.get("added", ()))):
        raise RuntimeError(_UNCLEAR.format(name))
    return [each for each in names if each not in known]


def heirs_in(
    inventory: Inventory, commit: Mapping[str, Any], before: dict[str, str], unnamed: list[Any]
) -> dict[int, str]:
    """Follows a load, `before` which the inventory had those `names`. Returns names for the objects that it has made
    anew only because an earlier release had none for them, by their `id`s. Those are the parts of a model or an
    optimizer that a round had replaced, and in formats 1 and 2 whatever `train` had added. If an earlier release has
    gone on from those formats, that is `unnamed` in the first state, and its commits have never named it either."""
    found, named = inventory.by_path(), inventory.names()
    replaced = tuple(
        f"{path}."
        for path, each in found.items()
        if kinds.kind_of(each) is kinds.ATTRIBUTES
        if (part := f"{path}._parameters" if isinstance(each, torch.nn.Module) else f"{path}.defaults") in found
        if part not in named
    )
    taken = set(named.values())
    kept = set(map(id, unnamed if "moved hooks" in commit or "shared" not in commit else ()))
    return {
        id(found[path]): name
        for path, name in before.items()
        if path not in named and name not in taken and type(found.get(path)) is type(inventory.original_at(name))
        if path.startswith(replaced)
        or ("format" not in commit and name.startswith("+"))
        or id(inventory.original_at(name)) in kept
    }


def require_hooks(inventories: Mapping[str, Inventory], commit: Mapping[str, Any]) -> None:
    """An earlier release has noted the hooks of replaced models and optimizers."""
    moved = _values.loads(commit["moved hooks"]) if "moved hooks" in commit else {}
    for inventory, path, places in (
        (each, *at) for name, each in inventories.items() for at in moved.get(name, {}).items()
    ):
        hooks = (hook for *_, hook in kinds.hooks_of(inventory.original_at(path)) if not is_of_a_framework(hook))
        if [getattr(each, "__name__", type(each).__name__) for each in hooks] != (names := [at[2] for at in places[0]]):
            raise RuntimeError(_OTHER_HOOKS.format(path, names))
