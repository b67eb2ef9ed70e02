"""The state of a training loop, and how one rank's becomes another's."""

from __future__ import annotations

import contextlib
import copy
import functools
import io
import logging
import pickle
import sys
import types
import weakref
from itertools import chain, repeat
from typing import Any, Callable, NamedTuple

import numpy as np
import torch

from .. import _values
from ._not_copied import NotCopied
from ._parameters import has_gradient, holds_what_is_trained, is_in_place, is_parameter, parameters_in, set_gradient
from ._plain import from_plain, to_plain

# By a state's `id`: who is told the frame that sets its `step`. As an attribute, that would get into a pickle of the state.
step_watchers: dict[int, Callable[[types.FrameType], None]] = {}


class State:
    """What a training loop needs in order to go on, as attributes. After a failure every rank gets the furthest rank's.

    An attribute with `load_state_dict`, such as a model or an optimizer, is restored in place. So is a parameter, and so
    are all of these inside lists, tuples and dictionaries. Anything else is replaced by a copy, and is refused if it holds a
    model, an optimizer or a parameter. Every rank, also a replacement, must start with those that the others have.
    Add one to `step` straight after the optimizer's step, with no communication between the two.
    """

    __slots__ = ("_is_plain", "__dict__", "__weakref__")  # `_is_plain` is this rank's own, and so is not in `vars`.

    def __init__(self, step: int = 0, **attributes: Any):
        self.step = step
        vars(self).update(attributes)

    def __getattr__(self, name: str) -> Any:  # Only so that type checkers accept any attribute.
        raise AttributeError(name)

    def __setattr__(self, name: str, value: Any) -> None:
        """What cannot be passed on is refused now, and not only after a failure. Containers may be too long to look through."""
        if getattr(self, "_is_plain", False) and not isinstance(value, (int, float, str, list, dict, torch.Tensor, np.ndarray)):
            _values.dumps(_saved(value, name, whole=False), to_plain=to_plain)
        object.__setattr__(self, name, value)
        if name == "step" and id(self) in step_watchers:
            step_watchers[id(self)](sys._getframe(1))

    def _check(self, allow_pickle: bool) -> None:
        values = [_saved(value, name, whole=False) for name, value in vars(self).items()]
        if not allow_pickle:
            _values.dumps(values, to_plain=to_plain)
        self._is_plain = not allow_pickle

    def _save(self, allow_pickle: bool = False, has_trained: bool = False) -> np.ndarray:
        try:
            return _packed(vars(self), _unchanged, allow_pickle)
        except Exception as error:
            if not has_trained:
                raise
            logging.getLogger("sennit").warning("part of the state is not copied, and ranks that lack it cannot use it: %s", error)
        screen = functools.partial(_if_copyable, allow_pickle=allow_pickle)
        with contextlib.suppress(Exception):
            return _packed(vars(self), screen, allow_pickle)
        # Each part can be copied, but not all together: they are nested too deeply, say. That costs a whole attribute.
        attributes: dict[str, Any] = {}
        for name, value in vars(self).items():
            try:
                _packed({**attributes, name: value}, screen, allow_pickle)
                attributes[name] = value
            except Exception as error:
                if holds_what_is_trained(value):  # A loop has its own names for that, and would never touch a stand-in.
                    raise TypeError(f"the state's `{name}` cannot be copied, and must be restored in place: {error}") from None
                attributes[name] = NotCopied.of(value, error)
        return _packed(attributes, screen, allow_pickle)

    def _load(self, saved: np.ndarray, allow_pickle: bool = False) -> None:
        values, gradients = (torch.load(io.BytesIO(saved.data), weights_only=False) if allow_pickle else
                             _values.loads(saved.data, from_plain=from_plain))
        for name in vars(self).keys() - values.keys():
            delattr(self, name)
        for name, value in values.items():
            vars(self)[name] = _restored(vars(self).get(name), value, name)
        for path, parameter in parameters_in(vars(self)).items():
            set_gradient(parameter, gradients.get(path, False))


class _InPlace(NamedTuple):
    """Stands for a value that has `load_state_dict`."""

    state_dict: Any
    switches: dict[str, bool]


class _Parameter(NamedTuple):
    data: torch.Tensor
    requires_grad: bool


class _Code(NamedTuple):
    """Stands for a function in a `state_dict`, as some schedulers have. Each rank keeps its own."""

    name: str


def _mapped(container: Any, values: Any) -> Any:
    """A dictionary, list or tuple like this one, with these values."""
    if not isinstance(container, dict):
        return type(container)(values)
    result = copy.copy(container)
    for key, value in zip(container, values):
        result[key] = value
    return result


_Screen = Callable[[Any, str, tuple[int, ...]], Any]
"""Is given a part of the attribute with this name, and the `id`s of the containers around it. Returns what is to be saved in its place."""


def _unchanged(value: Any, *_: object) -> Any:
    return value


def _leads_to(value: Any, containers: set[int]) -> bool:
    unread, seen = [value], set()
    while unread:
        for _, part in _paired(None, unread.pop()) or ():
            if id(part) in containers:
                return True
            if id(part) not in seen:
                seen.add(id(part))
                unread.append(part)
    return False


def _if_copyable(value: Any, name: str, holders: tuple[int, ...], allow_pickle: bool) -> Any:
    """The elements of a list or tuple, and the values of a dictionary, are screened by themselves.
    A cycle is left out as a whole, or else cut where it comes back, so that what is trained is still restored in place."""
    if id(value) in holders or (_leads_to(value, {*holders, id(value)}) and not holds_what_is_trained(value, holders)):
        return NotCopied.of(value, TypeError("it is part of a cycle"))
    if type(value) in (int, float, str, list, tuple):
        return value
    shell = _mapped(value, repeat(None)) if isinstance(value, dict) else value
    try:
        if not isinstance(shell, torch.Tensor):
            Inspector(name).dump(shell)
        data = _values.dumps(shell, allow_pickle, to_plain)
        if not allow_pickle:
            _values.check_loadable(data, from_plain)
    except Exception as error:
        return NotCopied.of(value, error)
    return value


def _packed(attributes: dict[str, Any], screen: _Screen, allow_pickle: bool) -> np.ndarray:
    values = {name: _saved(value, name, screen=screen) for name, value in attributes.items()}
    gradients = {path: has_gradient(parameter) for path, parameter in parameters_in(attributes).items()}
    if allow_pickle:
        torch.save((values, gradients), stream := io.BytesIO())
        return np.frombuffer(stream.getbuffer(), np.uint8)
    data = _values.dumps((values, gradients), to_plain=to_plain)
    _values.check_loadable(data, from_plain)  # Otherwise every rank would fail to load it, and none would be left.
    return np.frombuffer(data, np.uint8)


def _saved(value: Any, name: str, whole: bool = True, screen: _Screen = _unchanged, holders: tuple[int, ...] = ()) -> Any:
    """Unless it is `whole`, this leaves out what is restored in place."""
    if not whole and (is_in_place(value) or is_parameter(value)):
        return None
    if is_in_place(value):
        return _InPlace(_without_code(value.state_dict(), name, screen), switches_of(value))
    if is_parameter(value):
        return _Parameter(value.detach(), value.requires_grad)
    value, holders = screen(value, name, holders), (*holders, id(value))
    if isinstance(value, dict):
        Inspector(name).dump(list(value))
        return _mapped(value, [_saved(each, name, whole, screen, holders) for each in value.values()])
    if type(value) in (list, tuple):
        return _mapped(value, [_saved(each, name, whole, screen, holders) for each in value])
    if type(value) not in (int, float, str):  # A history may have millions.
        Inspector(name).dump(value)
    return value


def _restored(own: Any, given: Any, name: str) -> Any:
    """Returns `given`, but in this rank's own models and parameters. An optimizer would not train their copies."""
    if type(given) is _InPlace:
        if not is_in_place(own):
            raise TypeError(f"this rank's `{name}` lacks what the others restore in place: make it before calling `survive`")
        _load_state_dict(own, given.state_dict)
        set_switches(own, given.switches)
        return own
    if type(given) is _Parameter:
        if not is_parameter(own):
            return torch.nn.Parameter(given.data, given.requires_grad)
        if own.shape == given.data.shape:
            own.data.copy_(given.data)
        else:
            own.data = given.data
        return own.requires_grad_(given.requires_grad)
    if type(given) is NotCopied:
        return given.unless_it_is(own)
    pairs = _paired(own, given)
    return given if pairs is None else _mapped(given, [_restored(*pair, name) for pair in pairs])


def _paired(own: Any, given: Any) -> list[tuple[Any, Any]] | None:
    """If `given` is a dictionary, list or tuple: its values, each after the one that `own` has in the same place, if any."""
    if isinstance(given, dict):
        return [(own.get(key) if isinstance(own, dict) else None, value) for key, value in given.items()]
    if type(given) in (list, tuple):
        return list(zip(chain(own if type(own) is type(given) else (), repeat(None)), given))
    return None


def _code_of(value: Any) -> _Code | None:
    function = value() if isinstance(value, weakref.WeakMethod) else value
    is_code = isinstance(function, (types.FunctionType, types.MethodType, types.BuiltinFunctionType))
    return _Code(function.__qualname__) if is_code else None


def _without_code(value: Any, name: str, screen: _Screen, holders: tuple[int, ...] = ()) -> Any:
    value, holders = _code_of(value) or screen(value, name, holders), (*holders, id(value))
    pairs = _paired(None, value)
    return value if pairs is None else _mapped(value, [_without_code(each, name, screen, holders) for _, each in pairs])


def _with_code(own: Any, given: Any) -> Any:
    if type(given) is _Code:
        if _code_of(own) != given:
            raise TypeError(f"a `state_dict` of the other ranks holds the function {given.name}, and this rank's does not")
        return own
    if type(given) is NotCopied:
        return given.unless_it_is(own)
    pairs = _paired(own, given)
    return given if pairs is None else _mapped(given, [_with_code(*pair) for pair in pairs])


def _load_state_dict(own: Any, state_dict: Any) -> None:
    def has_code(value: Any) -> bool:
        return type(value) in (_Code, NotCopied) or any(has_code(each) for _, each in _paired(None, value) or ())

    load_in_place(own, _with_code(own.state_dict(), state_dict) if has_code(state_dict) else state_dict)


def load_in_place(own: Any, state_dict: Any) -> None:
    own.load_state_dict(state_dict)
    if getattr(type(own), "load_state_dict", None) is torch.optim.Optimizer.load_state_dict:
        # That has cast each tensor to its parameter's dtype, which a run without faults would not have done.
        for group, saved in zip(own.param_groups, state_dict["param_groups"]):
            for parameter, number in zip(group["params"], saved["params"]):
                if number in state_dict["state"]:
                    own.state[parameter] = state_dict["state"][number]


class Inspector(pickle.Pickler):
    """Refuses an attribute whose copy would bring copies of what is trained, in place of this rank's own."""

    def __init__(self, name: str):
        super().__init__(io.BytesIO())
        self._name = name

    def persistent_id(self, value: object) -> str | None:
        if isinstance(value, (torch.nn.Module, torch.optim.Optimizer)) or is_parameter(value):
            raise TypeError(f"the state's `{self._name}` holds a {type(value).__name__} where it cannot be restored in place: "
                            "make that an attribute of the state, or give its holder `state_dict` and `load_state_dict`")
        return "tensor" if isinstance(value, torch.Tensor) else None  # Its bytes are of no interest.


def switches_of(value: object) -> dict[str, bool]:
    """What a model's `state_dict` leaves out: which of its modules are in training mode, and which parameters learn.
    A frozen TorchScript module has no mode."""
    if not isinstance(value, torch.nn.Module):
        return {}
    return {**{name: module.training for name, module in value.named_modules() if hasattr(module, "training")},
            **{name: parameter.requires_grad for name, parameter in value.named_parameters()}}


def set_switches(value: object, switches: dict[str, bool]) -> None:
    if isinstance(value, torch.nn.Module):
        for name, module in value.named_modules():
            if name in switches:
                module.training = switches[name]
        for name, parameter in value.named_parameters():
            parameter.requires_grad = switches.get(name, parameter.requires_grad)  # A lazy one refuses `requires_grad_`.
