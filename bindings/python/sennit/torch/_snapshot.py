"""A copy of a training state that stays in its process, and can be put back in place."""

from __future__ import annotations

import collections
import contextlib
import copy
import dataclasses
import enum
import functools
from typing import Any, Callable, Iterable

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

    def __init__(self, state: State, parameters: list[torch.Tensor], allow_pickle: bool, earlier: Snapshot | None = None):
        """It shares the copies of the tensors that have not changed since the `earlier` one."""
        self.step = int(state.step)
        self.attributes = {name for name, value in vars(state).items() if value is not None}
        self._allow_pickle = allow_pickle
        self._gradients = [(each, has_gradient(each)) for each in parameters]
        self._contents: list[tuple[Callable[[Any, Any], None], Any, Any]] = []  # How to put back what, and as it was.
        self._containers: list[tuple[Callable[[Any, Any], None], Any, list[Any]]] = []  # The same, with their parts.
        self._holders: list[tuple[Any, Any, dict[str, bool]]] = []  # With their `state_dict`s and switches.
        self._in_place: dict[int, Any] = {}  # By `id`: the values that are put back in place.
        self._objects: dict[int, Any] = {}  # The others: only a pickle can tell what they hold, and copies will take their place.
        self.structure: list[Any] = []  # The models' modules with the names of their tensors, and the sizes of the optimizers' groups.
        self._earlier_copies = {} if earlier is None else {data.data_ptr(): values for data, values in earlier.dense_tensors()}
        self._unread: list[Any] = [vars(state)]
        while self._unread:
            self._note(self._unread.pop())
        del self._earlier_copies
        self._copies = self._copied(self._objects)

    def restore(self) -> None:
        """It may be called again."""
        copies = self._copied(self._copies)
        for put_back, value, contents in self._contents:
            put_back(value, contents)
        for put_back, container, parts in self._containers:
            put_back(container, [copies.get(id(each), each) for each in parts])
        for holder, state_dict, switches in self._holders:
            load_in_place(holder, copies.get(id(state_dict), state_dict))
            set_switches(holder, switches)
        for parameter, had_gradient in self._gradients:
            set_gradient(parameter, had_gradient)

    def still_fits(self) -> bool:
        """Whether its own models and optimizers have kept their structure. The state may since hold others in their place."""
        return self.structure == [part for holder, _, _ in self._holders for part in _structure_of(holder)]

    def unchanged_buffers(self, model: torch.nn.Module) -> list[tuple[torch.Tensor, torch.Tensor]]:
        """Each with its copy, which the caller may update."""
        places = {each.data_ptr() for each in model.buffers() if each.layout is torch.strided}
        return [(data, values) for data, values in self.dense_tensors() if data.data_ptr() in places and torch.equal(data, values)]

    def has_values_of(self, tensors: Iterable[torch.Tensor]) -> bool:
        copies = {(data.data_ptr(), data.dtype): values for data, values in self.dense_tensors()}
        return all(each.layout is torch.strided and (key := (each.data_ptr(), each.dtype)) in copies and torch.equal(each, copies[key]) for each in tensors)

    def dense_tensors(self) -> list[tuple[torch.Tensor, torch.Tensor]]:
        return [contents[:2] for put_back, value, contents in self._contents if put_back is _put_back_tensor and value.layout is torch.strided]

    def _copied(self, objects: dict[int, Any]) -> dict[int, Any]:
        """What they share, with each other or with the rest of the state, stays shared."""
        copies, memo = {}, dict(self._in_place) if objects else {}
        for key, value in objects.items():
            with contextlib.suppress(Exception):
                Inspector("").dump(value)
                copies[key] = copy.deepcopy(value, memo)
        return copies

    def _keep(self, value: Any) -> Any:
        if type(value) not in _IMMUTABLE and id(value) not in self._in_place:
            if isinstance(value, (torch.Tensor, np.ndarray, dict, list, tuple, set, bytearray, collections.deque)) or _is_record(value) or is_in_place(value):
                self._in_place[id(value)] = value
                self._unread.append(value)
            elif self._allow_pickle:
                self._objects[id(value)] = value
        return value

    def _keep_all(self, values: Any) -> list[Any]:
        """A history may have millions of numbers."""
        return list(values if _IMMUTABLE.issuperset(map(type, values)) else map(self._keep, values))

    def _copy_of(self, data: torch.Tensor) -> torch.Tensor:
        with contextlib.suppress(KeyError, RuntimeError):  # torch cannot compare every kind of tensor.
            earlier = self._earlier_copies[data.data_ptr()]
            if earlier.dtype is data.dtype and torch.equal(earlier, data):
                return earlier
        return data.clone()

    def _note(self, value: Any) -> None:
        if isinstance(value, torch.Tensor):
            if not is_lazy(value):
                self._contents.append((_put_back_tensor, value, (value.detach(), self._copy_of(value.detach()), value.requires_grad)))
        elif is_in_place(value):
            self._holders.append((value, self._keep(value.state_dict()), switches_of(value)))
            if isinstance(value, torch.nn.Module):
                for module in value.modules():
                    self._contents.append((_put_back_members, module, _members_of(module)))
            self.structure += _structure_of(value)
        elif isinstance(value, dict):
            self._containers.append((functools.partial(_put_back_items, list(value)), value, self._keep_all(value.values())))
        elif isinstance(value, (list, collections.deque, bytearray, set)):
            self._containers.append((_put_back_elements, value, self._keep_all(value)))
        elif isinstance(value, tuple):
            self._keep_all(value)
        elif isinstance(value, np.ndarray):
            if value.flags.writeable:
                self._contents.append((np.copyto, value, value.copy()))
        else:
            names = [each.name for each in dataclasses.fields(value) if hasattr(value, each.name)]
            self._containers.append((functools.partial(_put_back_fields, names), value, [self._keep(getattr(value, name)) for name in names]))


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
                unread.append(value.clone().numpy())  # `numpy` forbids a tensor ever to be resized.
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
            data = values.clone()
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


def _structure_of(holder: object) -> list[Any]:
    if isinstance(holder, torch.nn.Module):
        return [(id(module), [member[1] for member in _members_of(module)]) for module in holder.modules()]
    return [[len(group["params"]) for group in holder.param_groups]] if isinstance(holder, torch.optim.Optimizer) else []


def _put_back_members(_: torch.nn.Module, members: list[tuple[Any, str, Any, Any]]) -> None:
    for table, name, tensor, data in members:
        table[name] = tensor
        if tensor is not None:
            tensor.data = data


def _put_back_items(keys: list[Any], table: dict[Any, Any], values: list[Any]) -> None:
    if not (_are_same(table, keys) and _are_same(table.values(), values)):
        table.clear()
        for key, value in zip(keys, values):
            table[key] = value


def _put_back_elements(container: Any, elements: list[Any]) -> None:
    if not _are_same(container, elements):
        container.clear()
        (container.update if isinstance(container, set) else container.extend)(elements)


def _put_back_fields(names: list[str], record: object, values: list[Any]) -> None:
    for name, value in zip(names, values):
        object.__setattr__(record, name, value)


def _are_same(present: Any, noted: list[Any]) -> bool:
    """A container that has not changed may be of a class that refuses changes."""
    return len(present) == len(noted) and all(one is other for one, other in zip(present, noted))
