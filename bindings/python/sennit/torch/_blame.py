"""Tells which statements may have changed a generator, a scheduler or a weight between two places."""

from __future__ import annotations

import ast
import contextlib
import functools
import inspect
import types
from collections.abc import Iterable, Iterator
from typing import Any

import torch

from ._hook_variables import is_of_a_library
from ._source import LOOPS, Place, blocks_around, function_of, header_of, statements_between

_HARMLESS = {"commit", "restore", "backward", "zero_grad", "train", "eval", "item", "print", "range", "len"}
_SIGHTINGS = {"set_rng_state", "set_state", "setstate", "no_grad"}


def name_of(call: Any) -> str:
    return str(getattr(call.func, "attr", None) or getattr(call.func, "id", "")) if type(call) is ast.Call else ""


def _runs_code(part: Any) -> bool:
    if isinstance(part, (ast.For, ast.comprehension)):
        return name_of(part.iter) != "range"
    if isinstance(part, ast.Call):
        return name_of(part) not in _HARMLESS or (name_of(part) in ("train", "eval") and bool(part.args))
    return isinstance(part, (ast.Subscript, ast.AugAssign))


def _unforked(nodes: Iterable[Any]) -> set[Any]:
    """Without the statements under `with fork_rng()`, which takes their draws back."""
    nodes = set(nodes)
    forks = (node for node in nodes if any(name_of(each) == "fork_rng" for each in header_of(node)))
    return nodes.difference(*map(ast.walk, forks))


@functools.cache
def suspects_between(start: Place, end: Place) -> dict[Place, Any]:
    """The statements that run code of which nothing is known. A call within which `train` was seen is known."""
    statements = statements_between(start, end)
    unforked, calls = _unforked(statements.values()), {each[:at] for each in (start, end) for at in range(len(each))}
    return {
        place: node
        for place, node in statements.items()
        if start == end or (node in unforked and sum(map(_runs_code, header_of(node))) > (place in calls))
    }


def is_renewed_in_loop(statements: Iterable[Any], commit: Place) -> bool:
    """Whether the loop around the commit does as one of these does, and may use that in a later round."""

    def effects(nodes: Iterable[Any]) -> set[str]:
        plain = [node for node in nodes if isinstance(node, (ast.Assign, ast.AugAssign, ast.Expr))]
        names = (each for node in plain for each in ast.walk(node) if isinstance(each, ast.Name))
        return {each.id for each in names if isinstance(each.ctx, ast.Store)} | set(map(ast.dump, plain))

    prepared = effects(statements)
    for loop in (each.node for each in blocks_around(commit) if each.is_loop):
        read: set[str] = set()
        for node in (each for each in loop.body if type(each) not in LOOPS):
            read |= {each.id for each in ast.walk(node) if type(each) is ast.Name and type(each.ctx) is ast.Load}
            renewed = effects(ast.walk(node)) & prepared
            if renewed & read if isinstance(node, ast.Assign) else renewed:
                return True
    return False


@functools.cache
def may_remove_hooks(commit: Place) -> bool:
    loops = [each.node for each in blocks_around(commit) if each.is_loop]
    return not loops or any("remove" in name_of(each) for loop in loops for each in ast.walk(loop))


def names_in(frame: types.FrameType) -> dict[str, Any]:
    names = frame.f_globals | dict(own := frame.f_locals)
    if type(own) is dict and frame.f_code.co_flags & inspect.CO_OPTIMIZED:
        own.clear()  # It is only a copy, which would keep the program's objects alive.
    return names


def value_of(node: Any, names: dict[str, Any]) -> Any:
    if isinstance(node, ast.Attribute):
        owner = value_of(node.value, names)
        modules = owner._modules if isinstance(owner, torch.nn.Module) else {}
        return inspect.getattr_static(owner, node.attr, modules.get(node.attr))
    return names.get(node.id) if isinstance(node, ast.Name) else None


def _names_of(function: Any, arguments: list[Any]) -> dict[str, Any]:
    code = function.__code__
    names: dict[str, Any] = function.__globals__ | dict.fromkeys(code.co_varnames + code.co_cellvars)
    for name, cell in zip(code.co_freevars, function.__closure__ or ()):
        with contextlib.suppress(ValueError):  # It has no value yet.
            names[name] = cell.cell_contents
    return names | dict(zip(code.co_varnames[: code.co_argcount], arguments))


def called_by(part: Any, names: dict[str, Any]) -> tuple[types.CodeType, dict[str, Any]] | None:
    """The program's own function or suspended generator that this part of a statement runs, with its variables."""
    if inspect.isgenerator(value := value_of(part, names)) and value.gi_frame:
        return value.gi_code, names_in(value.gi_frame)
    if not isinstance(part, ast.Call) or (callee := value_of(part.func, names)) is None:
        return None
    owner, arguments = value_of(getattr(part.func, "value", None), names), [value_of(e, names) for e in part.args]
    if isinstance(callee, functools.partial):
        callee, arguments = callee.func, [*callee.args, *arguments]
    if inspect.ismethod(callee):
        owner, callee = callee.__self__, callee.__func__
    elif not inspect.isroutine(callee):
        owner, callee = callee, inspect.getattr_static(type(callee), "__call__", None)
    callee = inspect.unwrap(callee) if inspect.isroutine(callee) else None
    if not inspect.isfunction(callee) or is_of_a_library(callee):
        return None
    return callee.__code__, _names_of(callee, [owner] * (callee.__code__.co_varnames[:1] == ("self",)) + arguments)


def parts_run_by(statement: Any, names: dict[str, Any], seen: set[int]) -> Iterator[tuple[Any, dict[str, Any]]]:
    """Its own, and those of the program's functions that it calls, each with the variables there. `seen` are the
    checksums of functions that are not to be read. Nor is one in which `train` would have been seen."""
    for part in header_of(statement):
        yield part, names
        if (called := called_by(part, names)) and (function := function_of(called[0])).checksum not in seen:
            seen.add(function.checksum)
            for each in () if _SIGHTINGS & {*called[0].co_names} else _unforked(function.statements.values()):
                yield from parts_run_by(each, called[1], seen)
