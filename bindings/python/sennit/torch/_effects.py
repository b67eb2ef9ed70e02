"""What one part of a statement does to a generator, a scheduler, an optimizer or a weight, as far as names tell."""

from __future__ import annotations

import ast
import builtins
import inspect
import io
import logging
import pathlib
import re
import sys
from typing import Any

import torch
from torch.nn.modules.dropout import _DropoutNd
from torch.optim.lr_scheduler import ReduceLROnPlateau

from ._blame import called_by, name_of, value_of
from ._generators import global_generators
from ._kinds import GENERATOR_CLASSES
from ._writes import Write, write_by

_DRAWS = "rand", "randn", "randint", "randperm", "rand_like", "randn_like", "normal", "bernoulli", "multinomial"
_DRAWS_IN_PLACE = "normal_", "uniform_", "bernoulli_", "random_"
_UPDATES = "add_", "sub_", "mul_", "div_", "lerp_", "clamp_", "copy_", "load_state_dict", "update_parameters"

_RANDOM = re.compile("rand|shuffle|sample(?!r)|choice|normal(?!i)|uniform|bernoulli|multinomial|poisson|dropout|init")
_FAMILIAR = torch.Tensor, torch.nn.Module, str, list, dict, set, io.TextIOWrapper, logging.Logger, pathlib.Path
_REPORTS = re.compile(r"(log|add|set|save|report|commit|restore)(_.*)?")  # As progress bars and dashboards have them.


def plainly_changes(part: Any, names: dict[str, Any], target: Any, knows_modes: bool) -> bool:
    """Whether this part of a statement names a change of the target, or for a tensor, of any. It `knows_modes` if
    modules were then in the modes in which they are now."""
    if isinstance(part, ast.AugAssign) and isinstance(target, (torch.Tensor, torch.optim.Optimizer)):
        return ast.unparse(part.target).endswith(".data" if isinstance(target, torch.Tensor) else "['lr']")
    if not isinstance(part, ast.Call):
        return isinstance(target, torch.optim.Optimizer) and write_by(part, names, "lr") is Write.BUILDS
    name, callee = name_of(part), value_of(part.func, names)
    owners = (
        value_of(getattr(part.func, "value", None), names),
        inspect.isroutine(callee) and getattr(callee, "__self__", False),
    )
    is_its_method = any(each is target for each in owners)
    if isinstance(target, torch.Tensor):
        return name in _UPDATES
    if not isinstance(target, GENERATOR_CLASSES):
        return is_its_method and name == "step" and (not part.args or isinstance(target, ReduceLROnPlateau))
    if any(callee is getattr(torch, each) for each in _DRAWS) or name in _DRAWS_IN_PLACE:
        given = (value_of(each.value, names) for each in part.keywords if each.arg in ("generator", None))
        return next(given, torch.default_generator) is target
    if isinstance(owners[0], torch.distributions.Distribution):
        return name.endswith("sample") and target is torch.default_generator
    if isinstance(callee, torch.nn.Module) and knows_modes and target is torch.default_generator:
        return any(isinstance(each, _DropoutNd) and each.training and each.p for each in callee.modules())
    return is_its_method and "seed" not in name and "state" not in name


def may_change(part: Any, names: dict[str, Any], target: Any) -> bool:
    """Whether it cannot be told to leave the target alone. `parts_run_by` answers for the program's own functions."""
    is_generator = isinstance(target, GENERATOR_CLASSES)
    if is_generator and target not in global_generators():
        return value_of(part, names) is target
    if isinstance(getattr(part, "ctx", None), ast.Store) and not is_generator:
        return bool(
            re.search(r"\.(data|weight|bias)\b" if isinstance(target, torch.Tensor) else "'lr'", ast.unparse(part))
        )
    if not isinstance(part, ast.Call) or called_by(part, names):
        return False
    name, callee = name_of(part), value_of(part.func, vars(builtins) | names)
    owner = value_of(getattr(part.func, "value", None), names)
    module = owner.__name__ if inspect.ismodule(owner) else str(getattr(callee, "__module__", None))
    if isinstance(callee, torch.nn.Module) or module.startswith("torch.nn.modules") and inspect.isclass(callee):
        return target is torch.default_generator or isinstance(target, torch.Tensor)
    if _RANDOM.search(f"{module}.{name}") if is_generator else name.endswith("_") or name in (*_UPDATES, "step"):
        has_own = isinstance(owner, GENERATOR_CLASSES) or any(each.arg == "generator" for each in part.keywords)
        homes = dict(zip(("torch", "random", "numpy"), global_generators()))
        return not is_generator or (not has_own and homes.get(module.partition(".")[0], target) is target)
    if module.partition(".")[0] in {"torch", "numpy", "sennit", *sys.stdlib_module_names} - {"functools"}:
        return name == "next"
    is_method = isinstance(part.func, ast.Attribute)
    return not (is_method and (_REPORTS.fullmatch(name) or any(hasattr(each, name) for each in _FAMILIAR)))
