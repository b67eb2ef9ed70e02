"""What a commit holds beside weights, rates and generators: the data in `State`, and the settings of its objects."""

from __future__ import annotations

import itertools
import marshal
from collections.abc import Iterator
from typing import Any, NamedTuple

import torch

from . import _kinds as kinds
from ._inventory import Inventory
from ._writes import is_carried_by

_SAMPLES, _PARTS, _DEPTH = 256, 16, 4  # So many of an array's elements and of a list's objects are read, and so deep.
_SEEN_ELSEWHERE = {*vars(torch.nn.Module()), "params", "lr", "last_epoch"}
STATE = "state"


def _mark_of(value: Any, depth: int = _DEPTH) -> Any:
    """Equal values have equal marks."""
    if type(value) in kinds.LEAVES:
        return value
    try:
        kind = kinds.kind_of(value)
    except kinds.Refusal:  # It may be gone by the next commit.
        return None
    if not depth or isinstance(value, (torch.nn.Parameter, kinds.SCHEDULER)):
        return None
    if kind is kinds.DENSE:
        return marshal.dumps(value.detach().reshape(-1)[:: value.numel() // _SAMPLES | 1].tolist(), 2)
    if kind is kinds.ARRAY:
        return value.flat[:: value.size // _SAMPLES | 1].tobytes()
    if kind is kinds.HOLDER:
        return _mark_of(value.state_dict(), depth - 1)
    if not isinstance(kind, (kinds.Container, kinds.Frozen)):
        return None if kind else repr(value)
    if kind is kinds.RECORD or not hasattr(value, "__len__"):
        value = dict(kind.parts(value))
    keys, parts = (tuple(map(hash, value)), value.values()) if isinstance(value, dict) else (len(value), value)
    if kinds.LEAVES.issuperset(map(type, parts := tuple(parts))):
        return keys, parts
    return keys, [_mark_of(each, depth - 1) for each in parts[:: -(len(parts) // _PARTS | 1)]]


class Value(NamedTuple):
    """One that has changed."""

    home: str  # The path of its owner.
    name: str
    owner: Any
    value: Any
    mark: Any

    @property
    def path(self) -> str:
        is_key = isinstance(self.owner, dict) and self.home != STATE
        return f"{self.home}[{self.name!r}]" if is_key else f"{self.home}.{self.name}"

    @property
    def is_incidental(self) -> bool:
        """Whether it may change to no effect: as what `forward` only notes, or a buffer that is broadcast."""
        if not isinstance(self.owner, torch.nn.Module):
            return not isinstance(self.owner, dict)
        module: type = type(self.owner)
        is_carried = is_carried_by(module, self.name)
        return isinstance(self.value, torch.Tensor) if is_carried is None else not is_carried

    def has_moved_on(self) -> bool:
        now = self.owner.get(self.name) if isinstance(self.owner, dict) else getattr(self.owner, self.name, None)
        return bool(_mark_of(now) != self.mark)


class PlainValues:
    def __init__(self, state: dict[str, Any], optimizers: dict[str, torch.optim.Optimizer]) -> None:
        self._state, self._optimizers = state, optimizers
        self._objects: dict[str, Any] = {}
        self._marks: dict[str, dict[str, Any]] = {}  # By their owners' paths.

    def add(self, inventory: Inventory) -> None:
        self._objects |= inventory.originals(torch.nn.Module, kinds.SCHEDULER)

    def changes(self) -> list[Value]:
        """Since the last call."""
        changed: list[Value] = []
        for home, owner, values in self._owners():
            marks = {name: _mark_of(each) for name, each in values.items()}
            if marks != (before := self._marks.get(home, marks)):
                names = (name for name in before | marks if [before.get(name)] != [marks.get(name)])  # Also for a NaN.
                changed += (Value(home, name, owner, values.get(name), marks.get(name)) for name in names)
            self._marks[home] = marks
        return changed

    def _owners(self) -> Iterator[tuple[str, Any, dict[str, Any]]]:
        yield STATE, self._state, self._state
        for path, optimizer in self._optimizers.items():
            yield path, optimizer, {"state": len(optimizer.state), "param_groups": len(optimizer.param_groups)}
        groups = (
            (f"{path}.param_groups[{at}]", group)
            for path, optimizer in self._optimizers.items()
            for at, group in enumerate(optimizer.param_groups)
        )
        for path, owner in itertools.chain(groups, self._objects.items()):
            held = owner if isinstance(owner, dict) else vars(owner)
            private = "_" if type(owner).__module__.startswith("torch.") else "__"
            values = {name: held[name] for name in held.keys() - _SEEN_ELSEWHERE if not str(name).startswith(private)}
            if held.get("_buffers") and not isinstance(owner, torch.nn.modules.batchnorm._BatchNorm):
                values.update(held["_buffers"].items())
            yield path, owner, values
