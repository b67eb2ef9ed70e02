"""How one part of a statement writes a plain value, as far as names tell."""

from __future__ import annotations

import ast
import enum
import functools
import inspect
import re
from typing import Any

from ._blame import name_of, value_of
from ._hook_variables import is_of_a_library
from ._source import function_of

CLOCKS = {"time", "time_ns", "monotonic", "perf_counter", "now"}
QUERIES = CLOCKS | {"len", "min", "max", "abs", "sum", "all", "any", "int", "float", "bool", "round", "item", "mean"}
QUERIES |= {"isfinite", "isnan", "isinf", "exists", "is_set", "get_rank", "get_world_size"}
_GROWS = re.compile(r"(append|extend|pop)(left)?|insert|remove|rotate|(add|sub|mul|div|lerp)_")
_SETS = re.compile(r"update|add|discard|setdefault|[a-z]\w*_")
_REPORTS = re.compile(r"print|format|state_dict|save|log.*|add_.*|debug|info|warning")


class Write(enum.Enum):
    BUILDS = enum.auto()  # On the old value, so each time gives another.
    RESETS = enum.auto()  # To a constant.
    DERIVES = enum.auto()  # From other values, so it may well give the same again.


def _is_it(node: Any, names: dict[str, Any], name: str, value: Any) -> bool:
    """Whether the expression is that value, or a part of it."""
    if isinstance(node, (ast.Attribute, ast.Subscript)):
        key = node.attr if isinstance(node, ast.Attribute) else getattr(node.slice, "value", None)
        return key == name or _is_it(node.value, names, name, value)
    return not isinstance(value, (int, float, str, type(None))) and value_of(node, names) is value


def write_by(part: Any, names: dict[str, Any], name: str, value: Any = None) -> Write | None:
    """`name` is the value's attribute or key."""
    is_it = functools.partial(_is_it, names=names, name=name, value=value)
    match part:
        case ast.AugAssign(target=target) if is_it(target):
            return Write.BUILDS
        case ast.Call(func=ast.Attribute(value=owner, attr=method)) if is_it(owner):
            if method in ("clear", "zero_"):
                return Write.RESETS
            return Write.BUILDS if _GROWS.fullmatch(method) else Write.DERIVES if _SETS.fullmatch(method) else None
        case ast.Assign(value=source) | ast.For(iter=source):
            targets = part.targets if isinstance(part, ast.Assign) else [part.target]
            nodes = (each for target in targets for each in ast.walk(target))
            held = (each for each in nodes if isinstance(each, (ast.Attribute, ast.Subscript)))
            if stores := {ast.unparse(each) for each in held if isinstance(each.ctx, ast.Store) and is_it(each)}:
                sums = (each for each in ast.walk(source) if isinstance(each, (ast.BinOp, ast.UnaryOp)))
                if any(ast.unparse(operand) in stores for each in sums for operand in ast.iter_child_nodes(each)):
                    return Write.BUILDS
                return Write.DERIVES if any(type(each) is ast.Name for each in ast.walk(source)) else Write.RESETS
    return None


def hands_over(part: Any, names: dict[str, Any], name: str, value: Any) -> bool:
    """Whether it is a call that gets the value, and may change that in place."""
    if not isinstance(part, ast.Call) or name_of(part) in QUERIES or _REPORTS.fullmatch(name_of(part)):
        return False
    is_mutable = not isinstance(value, (int, float, str, tuple, type(None)))
    return is_mutable and any(_is_it(each, names, name, value) for each in (part.func, *part.args))


@functools.cache
def is_carried_by(module: type, name: str) -> bool | None:
    """Whether a module's own methods use the attribute before they write it, so that it passes from one call to the
    next. `None` if they never write it."""
    methods = (each for base in module.__mro__ for key, each in vars(base).items() if key != "__init__")
    own = (
        function_of(each.__code__).node for each in methods if inspect.isfunction(each) and not is_of_a_library(each)
    )
    parts: list[Any] = [each for node in own if node for each in ast.walk(node)]
    if not (writes := {write_by(each, {}, name) for each in parts} - {None}):
        return None
    uses = ((each.lineno, type(each.ctx) is ast.Store) for each in parts if getattr(each, "attr", None) == name)
    return Write.BUILDS in writes or not min(uses, default=(0, True))[1]
