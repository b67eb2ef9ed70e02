"""Finds the variables in which a hook could keep something between its calls.

They are its closure, defaults and bound arguments, and the globals and attributes that its code names, and so on for
the functions and objects in those. The search ends at libraries, whose loggers and caches are no state of a training.
"""

from __future__ import annotations

import contextlib
import dis
import functools
import io
import sys
import types
from collections.abc import Callable, Hashable, Iterator
from typing import Any, NamedTuple

from . import _kinds as kinds

_FRAMEWORKS = "torch", "sennit"  # Their own hooks keep what they need in modules.
_REFLECTION = {"setattr", "vars", "__dict__", "__setattr__"}  # With these, code may reach any attribute.
_ASSIGNMENTS = {"STORE_DEREF", "STORE_GLOBAL", "DELETE_DEREF", "DELETE_GLOBAL"}
ABSENT = object()  # The value of a variable that has none.


class Variable(NamedTuple):
    identity: Hashable  # Equal if two hooks share the variable.
    name: str  # The same in every process.
    read: Callable[[], Any]
    write: Callable[[Any], None] | None  # None if the hook cannot give it another object.


def is_cursor(value: Any) -> bool:
    return isinstance(value, Iterator) and not isinstance(value, io.IOBase)


def _constant(name: str, value: Any) -> Variable:
    return Variable(id(value), name, lambda: value, None)


def entry(name: str, table: dict[str, Any], key: str) -> Variable:
    def write(value: Any) -> None:
        table.pop(key, None) if value is ABSENT else table.update({key: value})

    return Variable((id(table), key), name, lambda: table.get(key, ABSENT), write)


def slot(name: str, holder: Any, key: str) -> Variable:
    """A cell's contents, a class's own attribute, or one of `__slots__`."""

    def read() -> Any:
        with contextlib.suppress(ValueError):  # An empty cell.
            return vars(holder).get(key, ABSENT) if isinstance(holder, type) else getattr(holder, key, ABSENT)
        return ABSENT

    def write(value: Any) -> None:
        delattr(holder, key) if value is ABSENT else setattr(holder, key, value)

    return Variable((id(holder), key), name, read, write)


def _attributes(holder: Any, keys: set[str]) -> Iterator[Variable]:
    has_name = isinstance(holder, (type, types.FunctionType, types.ModuleType))
    if keys & _REFLECTION and not has_name and hasattr(holder, "__dict__"):
        yield _constant(f"vars({type(holder).__name__}())", vars(holder))
    for key in sorted(each for each in keys if not each.startswith("__") or each == "__call__"):
        name = f"{holder.__name__ if has_name else type(holder).__name__ + '()'}.{key}"
        if isinstance(holder, type) or isinstance(getattr(type(holder), key, None), types.MemberDescriptorType):
            yield slot(name, holder, key)
        elif hasattr(holder, "__dict__"):
            yield entry(name, vars(holder), key)


def _codes_in(code: types.CodeType) -> Iterator[types.CodeType]:
    yield code
    for each in code.co_consts:
        yield from _codes_in(each) if isinstance(each, types.CodeType) else ()


def names_in(function: Any) -> set[str]:
    names = {name for code in _codes_in(function.__code__) for name in code.co_names}
    if names & {"getattr", "globals", *_REFLECTION}:
        values = [each for code in _codes_in(function.__code__) for each in code.co_consts] + kinds.kept_by(function)
        names |= {each for each in values if type(each) is str and each.isidentifier()}
    return {name for name in names if name in _REFLECTION or not name.startswith("__")}


def _of_function(function: Any) -> Iterator[Variable]:
    code, named = function.__code__, sorted(names_in(function) & function.__globals__.keys())
    cells = zip(code.co_freevars, function.__closure__ or ())
    outer = {key: slot(f"{code.co_name}.{key}", cell, "cell_contents") for key, cell in cells}
    outer |= {key: entry(key, function.__globals__, key) for key in named if key not in outer}
    instructions = (each for inner in _codes_in(code) for each in dis.get_instructions(inner))
    assigned = {each.argval for each in instructions if each.opname in _ASSIGNMENTS}
    for key, each in outer.items():
        is_count = key in code.co_freevars and type(each.read()) in (bool, int, float)  # `train` may change it.
        may_change = key in assigned or is_count or "globals" in code.co_names
        yield each if may_change else _constant(each.name, each.read())
    for key, value in *enumerate(function.__defaults__ or ()), *(function.__kwdefaults__ or {}).items():
        yield _constant(f"{code.co_name}.defaults[{key!r}]", value)


def _module_of(value: Any) -> str:
    while isinstance(value, functools.partial):
        value = value.func
    if isinstance(value, types.ModuleType):
        return value.__name__
    is_code = isinstance(value, (type, types.FunctionType, types.MethodType))
    return getattr(value if is_code else type(value), "__module__", None) or "builtins"


def is_library(module: str) -> bool:
    package, file = module.partition(".")[0], getattr(sys.modules.get(module), "__file__", None) or ""
    return package in _FRAMEWORKS or package in sys.stdlib_module_names or "-packages/" in file


def is_of_a_library(value: Any) -> bool:
    return is_library(_module_of(value))


def is_of_a_framework(hook: Any) -> bool:
    return _module_of(hook).partition(".")[0] in _FRAMEWORKS


class _Search:
    def __init__(self, hook: Any, is_committed: Callable[[Any], bool]):
        self._home = _module_of(hook)
        self.found: dict[Hashable, Variable] = {}
        self._names = {"__call__", "forward"}  # All that the functions so far name.
        self._holders: list[Any] = []  # The objects whose attributes those may be.
        self._unread: list[Any] = []
        self._add(_constant(type(hook).__name__, hook))
        seen: dict[int, Any] = {}
        while self._unread:
            if id(value := self._unread.pop()) not in seen and not is_committed(value):
                seen[id(value)] = value
                self._read(value)
            if not self._unread:
                self._add(*(each for holder in self._holders for each in _attributes(holder, self._names)))

    def _add(self, *variables: Variable) -> None:
        for each in variables:
            is_leaf = (value := each.read()) is ABSENT or type(value) in kinds.LEAVES
            if each.identity not in self.found and (each.write or not is_leaf):
                self.found[each.identity] = each
                self._unread += () if is_leaf else (value,)

    def _is_own(self, module: str) -> bool:
        return not is_library(module) or (module == self._home and module not in sys.stdlib_module_names)

    def _read(self, value: Any) -> None:
        if isinstance(value, types.FunctionType):
            self._unread.append(getattr(value, "__wrapped__", None))
            if self._is_own(value.__globals__.get("__name__", "")):
                self._names |= names_in(value)
                self._add(*_of_function(value))
        elif isinstance(value, (types.MethodType, types.BuiltinMethodType)):
            self._unread.append(getattr(value, "__func__", None))
            self._add(_constant(type(value.__self__).__name__, value.__self__))
        elif isinstance(value, functools.partial):
            arguments = *enumerate((value.func, *value.args)), *value.keywords.items()
            self._add(*(_constant(f"partial[{key!r}]", each) for key, each in arguments))
        elif isinstance(value, (staticmethod, classmethod, property)):
            self._unread.append(value.fget if isinstance(value, property) else value.__func__)
        elif is_cursor(value):
            self._add(_constant(type(value).__name__, value))
        if isinstance(kind := kinds.kind_of(value), (kinds.Container, kinds.Frozen)):
            self._unread += (part for _, part in kind.parts(value))
        if not isinstance(value, (types.MethodType, functools.partial)) and self._is_own(_module_of(value)):
            self._holders += [value] if kind in (kinds.OPAQUE, None) else []
            self._unread += (value if isinstance(value, type) else type(value)).__mro__


def variables_of(hook: Any, is_committed: Callable[[Any], bool]) -> list[Variable]:
    """In an order that is the same in every process. It does not look into what `is_committed`."""
    if is_of_a_framework(hook):
        return []
    return list(_Search(hook, is_committed).found.values())
