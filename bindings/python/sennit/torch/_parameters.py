"""The parameters of a training state, and what an interrupted step leaves on them."""

from __future__ import annotations

import functools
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


class _Buffers:
    """Copies the models' buffers as a step begins its first `forward` for training. What a loop does to them before that stays."""

    def __init__(self, state: Any):
        self._state = state
        models = _found_in(vars(state), "", (), lambda value: isinstance(value, torch.nn.Module))
        self._tables = [module._buffers for _, model in models for module in model.modules() if len(module._buffers)]
        self._noted_step: int | None = None
        self._copies: list[tuple[Any, str, torch.Tensor, torch.Tensor]] = []
        # A hook for all modules precedes a module's own, such as that of `spectral_norm`, and is not copied with it.
        self.hooks = [torch.nn.modules.module.register_module_forward_pre_hook(self._note)] if self._tables else []

    def undo(self) -> None:
        for table, name, buffer, copy in self._copies if self._noted_step == self._state.step else ():
            table[name] = buffer
            if (buffer.shape, buffer.dtype) != (copy.shape, copy.dtype):
                buffer.data = copy
            elif not torch.equal(buffer, copy):  # A constant one may be a view that cannot be written.
                buffer.data.copy_(copy)

    def _note(self, module: torch.nn.Module, _: object) -> None:
        if self._noted_step != self._state.step and getattr(module, "training", False) and torch.is_grad_enabled():
            self._noted_step = int(self._state.step)
            self._copies = [(table, name, buffer, buffer.detach().clone()) for table in self._tables for name, buffer in table.items()
                            if buffer is not None and not torch.nn.parameter.is_lazy(buffer) and buffer.layout is torch.strided]


class StepUndoer:
    """Notes which parameters have no gradient as a step begins its `backward`, so that an interrupted step can be taken back."""

    def __init__(self, state: Any):
        self._state = state
        self._watched = self._parameters()
        self._noted_step: int | None = None
        self._without_gradient: set[int] = set()  # By `id`, as of that step.
        self._versions: list[int] = []  # Those of `_watched`, as of that step.
        self._buffers = _Buffers(state)
        note = unserializable_hook(functools.partial(self._note))
        self._hooks = [parameter.register_hook(note) for parameter in self._watched if parameter.requires_grad]

    def close(self) -> None:
        for hook in self._hooks + self._buffers.hooks:
            hook.remove()

    def has_changed_weights(self) -> bool:
        """Whether an optimizer has run within the interrupted step. That cannot be undone."""
        return self._noted_step == self._state.step and self._versions != self._present_versions()

    def undo(self) -> None:
        self._buffers.undo()
        new = self._without_gradient if self._noted_step == self._state.step else ()
        for parameter in self._parameters():
            set_gradient(parameter, has_gradient(parameter) and id(parameter) not in new)
            _drop_reducers(parameter)

    def _parameters(self) -> list[torch.Tensor]:
        return list({id(each): each for each in parameters_in(vars(self._state)).values()}.values())

    def _present_versions(self) -> list[int]:
        return [parameter._version for parameter in self._watched]

    def _note(self, _: object) -> None:
        """It looks at all, since DistributedDataParallel also gives a gradient to what only other ranks have used."""
        if self._noted_step != self._state.step:
            self._without_gradient = {id(parameter) for parameter in self._watched if parameter.grad is None}
            self._versions = self._present_versions()
            self._noted_step = int(self._state.step)


def _drop_reducers(parameter: torch.Tensor) -> None:
    """The old DistributedDataParallel has hooks on the parameter's gradient accumulator for as long as anything keeps it
    alive, as a loss does. torch makes a new accumulator when the dtype changes."""
    data = parameter.data
    if data.layout is torch.strided and (data.is_floating_point() or data.is_complex()):
        parameter.data = torch.empty(0, dtype=torch.float32 if data.dtype is torch.float64 else torch.float64)
        parameter.data = data
