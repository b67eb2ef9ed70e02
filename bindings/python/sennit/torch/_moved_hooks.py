"""A module or an optimizer that has taken another's place is restored into that one, which must then get its hooks.

No commit holds a function. So it names each hook by the place at which `train` had a like one as its loop began.
"""

from __future__ import annotations

import itertools
from typing import Any, NamedTuple

import torch

from ._hook_variables import is_of_a_framework
from ._inventory import Inventory
from ._kinds import HOOK_TABLES, Fingerprint, Refusal
from ._sharing import Listing

_OWNERS = torch.nn.Module, torch.optim.Optimizer

_UNKNOWN = """the {} at `{}` cannot be committed: a round of the loop has given it other hooks than the state had as \
the loop began, and a failure would undo that. Give the first one the same hooks, or load the new weights into it"""
_MISSING = """a failure removes the hooks that `train` has registered, and this call has not registered `{}` on a new \
`{}` again. Do that in every call, before the loop"""


class Hook(NamedTuple):
    function: Any
    number: int  # That of its handle.
    entries: dict[str, Any]  # What its owner's tables have under that number, by their names: itself, and its options.


def hooks_of(owner: Any) -> list[Hook]:
    """Those of the program on a tensor, a module or an optimizer."""
    tables = {name: table for name in HOOK_TABLES if isinstance(table := getattr(owner, name, None), dict) and table}
    return [
        Hook(each, number, {name: other[number] for name, other in tables.items() if number in other})
        for table in tables.values()
        for number, each in table.items()
        if callable(each) and not is_of_a_framework(each)
    ]


class Place(NamedTuple):
    """Where a hook was as the loop began. It is the same in every process."""

    path: str  # Its owner's.
    is_adopted: bool  # Whether `train` had made that.
    name: str
    namesakes: int  # How many hooks before it have that owner and that name.


class MovedHooks:
    """Serves one loop. Make it before that goes back to its commit."""

    def __init__(self, inventory: Inventory):
        self._firsts, self._path_of = inventory.targets(*_OWNERS), inventory.path_of
        self._resumed: dict[str, Any] = {}  # Those of them that stand for later ones.
        self._known: dict[Place, Hook] = {}
        self._by_path: dict[str, list[Place]] = {path: [] for path in self._firsts}
        for path, owner in self._firsts.items():
            for hook in hooks_of(owner):
                name, own = getattr(hook.function, "__name__", type(hook.function).__name__), self._by_path[path]
                own.append(Place(path, not inventory.path_of(owner), name, sum(each.name == name for each in own)))
                self._known[own[-1]] = hook
        # A copy of a module keeps the numbers. Every call has the originals, so those go before their copies.
        in_order = sorted(self._known, key=lambda each: not each.is_adopted)
        self._by_number = {self._known[each].number: [each] for each in in_order}

    def record(self, listing: Listing, refuses: bool) -> dict[str, Any]:
        """For each successor, the places of its hooks and of the first one's, and its sort of backward hook."""
        record, successors = {}, {path: each for each, path in listing if path and not self._path_of(each)}
        for path, owner in (self._resumed | successors).items():
            if path in self._firsts and ((hooks := hooks_of(owner)) or self._by_path[path]):
                if len(places := self._places_of(path, hooks)) < len(hooks) and refuses:
                    raise TypeError(_UNKNOWN.format(type(owner).__name__, path))
                is_full = getattr(owner, "_is_full_backward_hook", None)
                record[path] = [each[:] for each in places], [each[:] for each in self._by_path[path]], is_full
        return record

    def put_back(self, record: dict[str, Any], is_anothers: bool) -> None:
        """Another rank may have had hooks that this one lacks. `Hooks` answers for those that an original lacks."""
        self._resumed = {path: each for path, each in self._firsts.items() if path in record}
        for path, owner in self._resumed.items():
            places, first_places, is_full = record[path]
            for place in map(Place._make, places):
                if place not in self._known and place.is_adopted and not is_anothers:
                    raise RuntimeError(_MISSING.format(place.name, place.path))
            for hook in filter(None, map(self._known.get, first_places)):
                for name in hook.entries:
                    getattr(owner, name).pop(hook.number, None)
            for hook in filter(None, map(self._known.get, places)):
                for name, entry in hook.entries.items():
                    getattr(owner, name)[hook.number] = entry
            if is_full is not None:
                owner._is_full_backward_hook = is_full

    def _places_of(self, path: str, hooks: list[Hook]) -> list[Place]:
        places: dict[int, Place] = {}  # By the numbers of the known hooks.
        for hook in hooks:
            for place in itertools.chain(self._by_number.get(hook.number, ()), self._by_path[path], self._known):
                if (known := self._known[place]).number not in places and _are_alike(hook, known, place.path == path):
                    places[known.number] = place
                    break
        return list(places.values())


def _are_alike(hook: Hook, known: Hook, is_predecessors: bool) -> bool:
    """Only a predecessor's hook may refer to other tensors and modules, since it has its own owner's."""
    if hook.entries.keys() != known.entries.keys():
        return False
    if hook.function is known.function:
        return True
    try:
        one, other = Fingerprint(hook.function), Fingerprint(known.function)
    except Refusal:
        return False
    return one.digest == other.digest and (is_predecessors or list(map(id, one.parts)) == list(map(id, other.parts)))
