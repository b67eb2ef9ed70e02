"""A copy of a training state that stays in its process, and can be put back in place."""

from __future__ import annotations

import collections
import contextlib
import copy
import dataclasses
import enum
from typing import Any, Callable

import numpy as np
import torch
from torch.nn.parameter import is_lazy

from ._parameters import has_gradient, is_in_place, set_gradient
from ._state import Inspector, State, load_in_place, set_switches, switches_of

_IMMUTABLE = {int, float, str, bool, bytes, type(None)}
_TORCHS_OWN = (torch.nn.Module, torch.optim.Optimizer, torch.optim.lr_scheduler._LRScheduler)


class Snapshot:
    """Notes the contents of each tensor and container, so that cycles and shared parts stay as they are. What could not be
    passed on to another rank is not looked into."""

    def __init__(self, state: State, parameters: list[torch.Tensor], allow_pickle: bool):
        self.step = int(state.step)
        self._allow_pickle = allow_pickle
        self._gradients = [(each, has_gradient(each)) for each in parameters]
        self._contents: list[tuple[Callable[[Any, Any], None], Any, Any]] = []  # How to put back what, and as it was.
        self._holders: list[tuple[Any, Any, dict[str, bool]]] = []  # With their `state_dict`s and switches.
        self._kept: dict[int, tuple[Any, Any]] = {}  # By `id`: each value met, and what will take its place.
        self._unread: list[Any] = [vars(state)]
        while self._unread:
            self._note(self._unread.pop())

    def restore(self) -> None:
        for put_back, value, contents in self._contents:
            put_back(value, contents)
        for holder, state_dict, switches in self._holders:
            load_in_place(holder, state_dict)
            set_switches(holder, switches)
        for parameter, had_gradient in self._gradients:
            set_gradient(parameter, had_gradient)

    def unchanged_buffers(self, model: torch.nn.Module) -> list[tuple[torch.Tensor, torch.Tensor]]:
        """Each with its copy, which the caller may update."""
        places = {each.data_ptr() for each in model.buffers() if each.layout is torch.strided}
        tensors = [contents[:2] for put_back, _, contents in self._contents if put_back is _put_back_tensor]
        return [(data, values) for data, values in tensors if data.layout is torch.strided and data.data_ptr() in places and torch.equal(data, values)]

    def _keep(self, value: Any) -> Any:
        """Returns what is to take its place: the value itself, unless only a pickle can tell what it holds."""
        if type(value) in _IMMUTABLE:
            return value
        if id(value) not in self._kept:
            kept = value
            if isinstance(value, (torch.Tensor, np.ndarray, dict, list, tuple, set, bytearray, collections.deque)) or _is_record(value) or is_in_place(value):
                self._unread.append(value)
            elif self._allow_pickle:
                with contextlib.suppress(Exception):
                    Inspector("").dump(value)
                    kept = copy.deepcopy(value)
            self._kept[id(value)] = value, kept
        return self._kept[id(value)][1]

    def _keep_all(self, values: Any) -> list[Any]:
        """A history may have millions of numbers."""
        return list(values if _IMMUTABLE.issuperset(map(type, values)) else map(self._keep, values))

    def _note(self, value: Any) -> None:
        if isinstance(value, torch.Tensor):
            if not is_lazy(value):
                self._contents.append((_put_back_tensor, value, (value.detach(), value.detach().clone(), value.requires_grad)))
        elif is_in_place(value):
            self._holders.append((value, self._keep(value.state_dict()), switches_of(value)))
            if isinstance(value, torch.nn.Module):
                self._contents += [(_put_back_members, module, _members_of(module)) for module in value.modules()]
        elif isinstance(value, dict):
            self._contents.append((_put_back_items, value, (list(value), self._keep_all(value.values()))))
        elif isinstance(value, (list, collections.deque, bytearray, set)):
            self._contents.append((_put_back_elements, value, self._keep_all(value)))
        elif isinstance(value, tuple):
            self._keep_all(value)
        elif isinstance(value, np.ndarray):
            if value.flags.writeable:
                self._contents.append((np.copyto, value, value.copy()))
        else:
            fields = {each.name: self._keep(getattr(value, each.name)) for each in dataclasses.fields(value) if hasattr(value, each.name)}
            self._contents.append((_put_back_fields, value, fields))


def position_of(state: State) -> list[Any]:
    """All that a loop could use to note where it is: integers, flags and names, except those of torch's own objects.
    Tensors of integers count too, since the state of a random generator is one."""
    position: list[Any] = []
    unread: list[Any] = [vars(state)]
    seen: dict[int, Any] = {}
    while unread:
        value = unread.pop()
        if isinstance(value, (int, np.integer, str, bytes, enum.Enum, type(None))):
            position.append(value)
        elif isinstance(value, torch.Tensor):
            if not (value.is_floating_point() or value.is_complex() or value.is_quantized) and value.layout is torch.strided:
                unread.append(value.numpy())
        elif isinstance(value, np.ndarray):
            position.append(value.tobytes() if value.dtype.kind in "biu" else None)
        elif id(value) not in seen and not isinstance(value, _TORCHS_OWN):
            seen[id(value)] = value
            if is_in_place(value):
                unread.append(value.state_dict())
            elif isinstance(value, (dict, list, tuple, set, collections.deque)):
                unread += [each for each in (value.values() if isinstance(value, dict) else value) if type(each) is not float]
            elif _is_record(value):
                unread += [getattr(value, each.name, None) for each in dataclasses.fields(value)]
            else:
                unread += [each for each in getattr(value, "__dict__", {}).values() if isinstance(each, int)]
    return position


def _is_record(value: object) -> bool:
    return dataclasses.is_dataclass(value) and not isinstance(value, type)


def _put_back_tensor(tensor: torch.Tensor, contents: tuple[torch.Tensor, torch.Tensor, bool]) -> None:
    data, values, requires_grad = contents
    with torch.inference_mode(data.is_inference()):
        if data.layout is not torch.strided:
            data = values
        elif not torch.equal(data, values):  # A constant one may be a view that cannot be written.
            data.copy_(values)
        tensor.data = data
    if tensor.requires_grad != requires_grad and tensor.is_leaf:
        tensor.requires_grad = requires_grad


def _members_of(module: torch.nn.Module) -> list[tuple[Any, str, Any, Any]]:
    """A step may give a module other tensors, into which its `state_dict` would not fit.

    A buffer that is not persistent is no part of the state, and a module that keeps a cache in one remembers elsewhere what it holds."""
    tables: list[Any] = [module._parameters, module._buffers]
    return [(table, name, tensor, None if tensor is None else tensor.detach()) for table in tables for name, tensor in table.items()
            if name not in module._non_persistent_buffers_set and not is_lazy(tensor)]


def _put_back_members(_: torch.nn.Module, members: list[tuple[Any, str, Any, Any]]) -> None:
    for table, name, tensor, data in members:
        table[name] = tensor
        if tensor is not None:
            tensor.data = data


def _put_back_items(table: dict[Any, Any], contents: tuple[list[Any], list[Any]]) -> None:
    if not (_are_same(table, contents[0]) and _are_same(table.values(), contents[1])):
        table.clear()
        for key, value in zip(*contents):
            table[key] = value


def _put_back_elements(container: Any, elements: list[Any]) -> None:
    if not _are_same(container, elements):
        container.clear()
        (container.update if isinstance(container, set) else container.extend)(elements)


def _put_back_fields(record: object, fields: dict[str, Any]) -> None:
    for name, value in fields.items():
        object.__setattr__(record, name, value)


def _are_same(present: Any, noted: list[Any]) -> bool:
    """A container that has not changed may be of a class that refuses changes."""
    return len(present) == len(noted) and all(one is other for one, other in zip(present, noted))
