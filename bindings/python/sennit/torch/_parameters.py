"""The parameters of a training state, and what an interrupted step leaves on them."""

from __future__ import annotations

from typing import Any, Callable, Iterable, Iterator

import torch


def is_in_place(value: object) -> bool:
    return hasattr(value, "load_state_dict")


def is_parameter(value: object) -> bool:
    return isinstance(value, torch.nn.Parameter) or (isinstance(value, torch.Tensor) and value.requires_grad and value.is_leaf)


def parameters_in(value: object) -> dict[str, torch.Tensor]:
    """By their paths, which are the same on every rank. A parameter may have several."""
    return {path: parameter for path, parameter in _found_in(value) if not torch.nn.parameter.is_lazy(parameter)}


def modules_in(value: object) -> list[torch.nn.Module]:
    return [module for _, model in _found_in(value, lambda part: isinstance(part, torch.nn.Module)) for module in model.modules()]


def holds_what_is_trained(value: object, holders: tuple[int, ...] = ()) -> bool:
    """Other than through the containers with these `id`s."""
    return any(_found_in(value, lambda part: is_in_place(part) or is_parameter(part), holders))


def _parts_of(value: Any) -> Iterable[tuple[Any, Any]]:
    if isinstance(value, torch.nn.Module):
        return value.named_parameters()
    if isinstance(value, torch.optim.Optimizer):
        return enumerate(group["params"] for group in value.param_groups)
    if isinstance(value, dict):
        return value.items()
    if isinstance(value, (list, tuple)):
        return enumerate(value)
    return getattr(value, "__dict__", {}).items() if is_in_place(value) else ()


def _found_in(value: Any, is_wanted: Callable[[Any], bool] = is_parameter, holders: tuple[int, ...] = ()) -> Iterator[tuple[str, Any]]:
    """A loop's own data may be nested deeply, or be a graph with countless paths. So a container without a find is entered only once."""
    way: list[tuple[Any, Any, int, Iterator[tuple[Any, Any]]]] = [("", None, 0, iter([("", value)]))]
    closed: dict[int, Any] = {holder: None for holder in holders if holder != id(value)}  # By `id`: the holders on the way, and those containers.
    finds = 0
    while way:
        _, holder, finds_before, parts = way[-1]
        for key, part in parts:
            if type(part) in (int, float, str) or id(part) in closed:
                continue
            if not is_wanted(part):
                closed[id(part)] = part
                way.append((key, part, finds, iter(_parts_of(part))))
                break
            finds += 1
            yield "".join(f"{step[0]}/" for step in way[1:]) + f"{key}", part
        else:
            way.pop()
            if finds != finds_before or not isinstance(holder, (dict, list, tuple)):
                closed.pop(id(holder), None)


def has_gradient(parameter: torch.Tensor) -> bool:
    """A sparse one does not count: without entries it changes nothing."""
    return parameter.grad is not None and not parameter.grad.is_sparse


def set_gradient(parameter: torch.Tensor, has_one: bool) -> None:
    """Zeros and `None` are different states: an optimizer applies momentum and decay only where there is a gradient."""
    parameter.grad = torch.zeros_like(parameter) if has_one else None


def drop_reducers(parameter: torch.Tensor) -> None:
    """The old DistributedDataParallel has hooks on the parameter's gradient accumulator for as long as anything keeps it
    alive, as a loss does. torch makes a new accumulator when the dtype changes."""
    data = parameter.data
    if data.layout is torch.strided and (data.is_floating_point() or data.is_complex()):
        parameter.data = torch.empty(0, dtype=torch.float32 if data.dtype is torch.float64 else torch.float64)
        parameter.data = data
