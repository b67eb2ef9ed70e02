"""The parameters of a training state, and what an interrupted step leaves on them."""

from __future__ import annotations

import functools
import weakref
from typing import Any, Callable, Iterator

import torch
from torch.utils.hooks import unserializable_hook


def is_in_place(value: object) -> bool:
    return hasattr(value, "load_state_dict")


def is_parameter(value: object) -> bool:
    return isinstance(value, torch.nn.Parameter) or (isinstance(value, torch.Tensor) and value.requires_grad and value.is_leaf)


def parameters_in(value: object) -> dict[str, torch.Tensor]:
    """By their paths, which are the same on every rank. A parameter may have several."""
    return {path: parameter for path, parameter in _found_in(value, "", ()) if not torch.nn.parameter.is_lazy(parameter)}


def holds_what_is_trained(value: object) -> bool:
    return any(_found_in(value, "", (), lambda part: is_in_place(part) or is_parameter(part)))


def _found_in(value: Any, path: str, holders: tuple[int, ...], is_wanted: Callable[[Any], bool] = is_parameter) -> Iterator[tuple[str, Any]]:
    parts: Any
    if is_wanted(value):
        yield path, value
        return
    if isinstance(value, torch.nn.Module):
        parts = value.named_parameters()
    elif isinstance(value, torch.optim.Optimizer):
        parts = enumerate(group["params"] for group in value.param_groups)
    elif isinstance(value, dict):
        parts = value.items()
    elif isinstance(value, (list, tuple)):
        parts = enumerate(value)
    else:
        parts = getattr(value, "__dict__", {}).items() if is_in_place(value) else ()
    for key, part in parts:
        if type(part) not in (int, float, str) and id(part) not in holders:
            yield from _found_in(part, f"{path}/{key}", (*holders, id(value)), is_wanted)


def has_gradient(parameter: torch.Tensor) -> bool:
    """A sparse one does not count: without entries it changes nothing."""
    return parameter.grad is not None and not parameter.grad.is_sparse


def set_gradient(parameter: torch.Tensor, has_one: bool) -> None:
    """Zeros and `None` are different states: an optimizer applies momentum and decay only where there is a gradient."""
    parameter.grad = torch.zeros_like(parameter) if has_one else None


def _instances_in(state: Any, kind: type) -> list[Any]:
    return [each for _, each in _found_in(vars(state), "", (), lambda value: isinstance(value, kind))]


class _Checksum:
    """Of a parameter, or of the part that a sparse gradient covers. To read all of a sparse table would cost more than the step."""

    def __init__(self, parameter: torch.Tensor, gradient: torch.Tensor | None = None):
        self._parameter = parameter
        self._part: Any = tuple(gradient._indices().clone()) if gradient is not None and gradient.is_sparse else ...
        self._sum = self._present()

    def has_changed(self) -> bool:
        return not torch.equal(self._sum, self._present())

    def _present(self) -> torch.Tensor:
        """It adds bits, since a sum of the values would round a small change away."""
        values = self._parameter.detach()[self._part]
        values = torch.view_as_real(values) if values.is_complex() else values
        integer = {1: torch.int8, 2: torch.int16, 4: torch.int32, 8: torch.int64}[values.element_size()]
        return values.view(integer).sum(dtype=integer)


class _Frozen:
    """Copies the frozen parameters that have been seen to change, as a momentum encoder's do. To copy all would double a frozen model."""

    def __init__(self, parameters: list[torch.Tensor], changing: set[int]):
        self._parameters = [each for each in parameters if each.layout is torch.strided and not each.is_quantized]
        self._changing = changing
        self._checksums: dict[int, _Checksum] = {}  # Of the others, by `id`.
        self._copies: list[tuple[torch.Tensor, torch.Tensor, torch.Tensor]] = []

    def note(self) -> None:
        self._changing |= self.changed_without_copy()
        frozen = [each for each in self._parameters if not each.requires_grad]
        self._checksums = {id(each): self._checksums.get(id(each)) or _Checksum(each) for each in frozen if id(each) not in self._changing}
        self._copies = [(each, each.data, each.data.clone()) for each in frozen if id(each) in self._changing]

    def changed_without_copy(self) -> set[int]:
        return {key for key, checksum in self._checksums.items() if checksum.has_changed()}

    def covered(self) -> set[int]:
        return self._checksums.keys() | {id(parameter) for parameter, _, _ in self._copies}

    def undo(self) -> None:
        for parameter, data, copy in self._copies:
            parameter.data = data.copy_(copy)


class _BeforeForward:
    """Copies buffers and frozen parameters as a step begins a model's first `forward` for training. What a loop does before that stays.

    Buffers that are not persistent are left alone. They are no part of the state, and a module that keeps a cache in one
    remembers elsewhere what it holds."""

    def __init__(self, state: Any, frozen: _Frozen):
        self._state, self._frozen = state, frozen
        self._modules = {id(module): module for model in _instances_in(state, torch.nn.Module) for module in model.modules()}
        self._holders = [module for module in self._modules.values() if len(module._buffers)]
        self._noted_step: int | None = None
        self._first_call: tuple[weakref.ref[torch.nn.Module], dict[str, int]] | None = None  # With the state's counts, until a `backward` follows.
        self._copies: list[tuple[Any, str, torch.Tensor, torch.Tensor]] = []
        # A hook for all modules precedes a module's own, such as that of `spectral_norm`, and is not copied with it.
        self.hook = torch.nn.modules.module.register_module_forward_pre_hook(self._note)

    def has_begun(self) -> bool:
        return bool(self._noted_step == self._state.step)

    def note_backward(self) -> None:
        self._first_call = None

    def undo(self) -> None:
        if not self.has_begun():
            return
        self._frozen.undo()
        for table, name, buffer, copy in self._copies:
            table[name] = buffer
            if (buffer.shape, buffer.dtype) != (copy.shape, copy.dtype):
                buffer.data = copy
            elif not torch.equal(buffer, copy):  # A constant one may be a view that cannot be written.
                buffer.data.copy_(copy)

    def _trains_models(self, module: torch.nn.Module) -> bool:
        """A loss or a transform of the data is in training mode even while the models are validated."""
        return torch.is_grad_enabled() and any(id(part) in self._modules and getattr(part, "training", False) for part in module.modules())

    def _counts(self) -> dict[str, int]:
        return {name: value for name, value in vars(self._state).items() if type(value) is int}

    def _begins_anew(self, module: torch.nn.Module) -> bool:
        """The first call was no part of the step if it comes again, without a `backward`, once the loop has counted on, as to the next epoch."""
        if self._first_call is None:
            return False
        first, counts = self._first_call
        return counts != self._counts() and any(part is first() for part in module.modules())

    def _note(self, module: torch.nn.Module, _: object) -> None:
        if not getattr(module, "training", False) or torch.jit.is_tracing():  # A trace would record the copying.
            return
        if (not self.has_begun() or self._begins_anew(module)) and self._trains_models(module):
            self._noted_step, self._first_call = int(self._state.step), (weakref.ref(module), self._counts())
            self._frozen.note()
            self._copies = [(holder._buffers, name, buffer, buffer.detach().clone()) for holder in self._holders for name, buffer in holder._buffers.items()
                            if buffer is not None and name not in holder._non_persistent_buffers_set
                            and not torch.nn.parameter.is_lazy(buffer) and buffer.layout is torch.strided]


class StepUndoer:
    """Notes how things stand as a step begins its `backward`, so that an interrupted step can be taken back."""

    def __init__(self, state: Any, changing: set[int]):
        """`changing` gathers the `id`s of the frozen parameters that the steps change. It outlasts a failure."""
        self._state = state
        self._watched = self._parameters()
        self._optimizers = _instances_in(state, torch.optim.Optimizer)
        self._noted_step: int | None = None
        # These are as of that step, and by `id`.
        self._without_gradient: set[int] = set()
        self._versions: dict[int, int] = {}
        self._checksums: dict[int, _Checksum] = {}
        self._frozen = _Frozen(self._watched, changing)
        self._before_forward = _BeforeForward(state, self._frozen)
        self._hooks = [parameter.register_hook(unserializable_hook(functools.partial(self._note, parameter)))
                       for parameter in self._watched if parameter.requires_grad]

    def close(self) -> None:
        for hook in [*self._hooks, self._before_forward.hook]:
            hook.remove()

    def has_changed_weights(self) -> bool:
        """Whether the interrupted step has changed what cannot be put back, as when an optimizer has run within it.

        A checksum overrules a version, which misses a write through `.data`, and counts a mask that `forward` applies again."""
        if self._before_forward.has_begun() and self._frozen.changed_without_copy():
            return True
        if self._noted_step != self._state.step:
            return False
        written = {key for key, _ in self._versions.items() ^ self._present_versions().items()}
        covered = self._checksums.keys() | (self._frozen.covered() if self._before_forward.has_begun() else set())
        return bool(written - covered) or any(checksum.has_changed() for checksum in self._checksums.values())

    def undo(self) -> None:
        self._before_forward.undo()
        new = self._without_gradient if self._noted_step == self._state.step else ()
        for parameter in self._parameters():
            set_gradient(parameter, has_gradient(parameter) and id(parameter) not in new)
            _drop_reducers(parameter)

    def _parameters(self) -> list[torch.Tensor]:
        return list({id(each): each for each in parameters_in(vars(self._state)).values()}.values())

    def _present_versions(self) -> dict[int, int]:
        """An optimizer's moments change even at a learning rate of zero."""
        moments = [value for optimizer in self._optimizers for values in getattr(optimizer, "state", {}).values() if isinstance(values, dict)
                   for value in values.values() if isinstance(value, torch.Tensor)]
        return {id(tensor): tensor._version for tensor in self._watched + moments if not tensor.is_inference()}

    def _note(self, parameter: torch.Tensor, gradient: torch.Tensor | None) -> None:
        """It looks at all, since DistributedDataParallel also gives a gradient to what only other ranks have used."""
        self._before_forward.note_backward()
        if self._noted_step != self._state.step:
            self._without_gradient = {id(each) for each in self._watched if each.grad is None}
            self._versions, self._checksums = self._present_versions(), {}
            self._noted_step = int(self._state.step)
        if id(parameter) not in self._checksums and gradient is not None and parameter.layout is torch.strided:
            self._checksums[id(parameter)] = _Checksum(parameter, gradient)


def _drop_reducers(parameter: torch.Tensor) -> None:
    """The old DistributedDataParallel has hooks on the parameter's gradient accumulator for as long as anything keeps it
    alive, as a loss does. torch makes a new accumulator when the dtype changes."""
    data = parameter.data
    if data.layout is torch.strided and (data.is_floating_point() or data.is_complex()):
        parameter.data = torch.empty(0, dtype=torch.float32 if data.dtype is torch.float64 else torch.float64)
        parameter.data = data
