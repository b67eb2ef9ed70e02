"""Where the program is, and what its source says of that place. A function without source has no statements here."""

from __future__ import annotations

import ast
import functools
import itertools
import linecache
import sys
import types
import zlib
from collections.abc import Iterator
from typing import Any, NamedTuple

Place = tuple[tuple[int, int], ...]
"""For each of the program's calls, from that of `train`: the checksum of the function's text, and the statement's line
within that. Places are the same in every process, and compare as they follow one another in the source."""

LOOPS = ast.For, ast.While
_FUNCTIONS = ast.FunctionDef, ast.AsyncFunctionDef, ast.Lambda
_BODIES = "body", "orelse", "finalbody"
_UNSEEN = "torch.", "sennit.", "contextlib"
_functions: dict[int, Function] = {}  # By their checksums.


@functools.cache
def _functions_in(file: str) -> list[Any]:
    try:
        return [each for each in ast.walk(ast.parse("".join(linecache.getlines(file)))) if type(each) in _FUNCTIONS]
    except (SyntaxError, ValueError):  # It has been edited since it was loaded.
        return []


def header_of(node: Any) -> Iterator[Any]:
    """All parts of a statement but functions, and statements on later lines."""
    yield node
    for each in ast.iter_child_nodes(node):
        is_apart = isinstance(each, ast.stmt) and each.lineno != getattr(node, "lineno", 0)
        yield from () if is_apart or isinstance(each, _FUNCTIONS) or isinstance(node, _FUNCTIONS) else header_of(each)


class Function:
    def __init__(self, code: types.CodeType) -> None:
        self.file, self.first = code.co_filename, code.co_firstlineno
        last = max(line or 0 for _, _, line in code.co_lines())
        self.checksum = zlib.crc32(ascii((code.co_name, linecache.getlines(self.file)[self.first - 1 : last])).encode())
        self.statements: dict[int, Any] = {}  # By their first lines.
        self.starts: dict[int, int] = {}  # For each line of the file, the first line of its statement.
        self.blocks: list[tuple[Any, int, int]] = []  # Each with lines that it rules, from the outermost.
        self.node = next(filter(functools.partial(self._is_own, code), _functions_in(self.file)), None)
        if self.node:
            self._read([self.node.body] if isinstance(self.node, ast.Lambda) else self.node.body)
        _functions[self.checksum] = self

    def _is_own(self, code: types.CodeType, node: Any) -> bool:
        first = min(each.lineno for each in (node, *getattr(node, "decorator_list", ())))
        return bool(first == self.first and getattr(node, "name", "<lambda>") == code.co_name)

    def _read(self, body: list[Any]) -> None:
        for node in body:
            earlier = self.statements.setdefault(line := node.lineno - self.first, node)
            if node not in header_of(earlier):  # Statements that share a line count as one.
                self.statements[line] = ast.With([], [earlier, node], lineno=node.lineno)
            self.starts |= dict.fromkeys(range(node.lineno, node.end_lineno + 1), line)
            if isinstance(node, (*_FUNCTIONS, ast.ClassDef, ast.expr)):
                continue
            if isinstance(node, ast.If) and isinstance(node.body[-1], (ast.Return, ast.Continue, ast.Break)):
                self.blocks.append((node, (node.end_lineno or 0) + 1, body[-1].end_lineno))
            for holder in node, *getattr(node, "handlers", ()), *getattr(node, "cases", ()):
                for inner in (each for name, each in ast.iter_fields(holder) if name in _BODIES and each):
                    if isinstance(holder, (ast.If, ast.ExceptHandler)) or (type(node) in LOOPS and inner is node.body):
                        self.blocks.append((node, inner[0].lineno, inner[-1].end_lineno))
                    self._read(inner)


function_of = functools.cache(Function)


def frames_below(outer: set[types.FrameType]) -> list[types.FrameType]:
    """The program's own, from the outermost."""
    frames: list[types.FrameType] = []
    frame = sys._getframe().f_back
    while frame is not None and frame not in outer:
        frames += () if frame.f_globals.get("__name__", "").startswith(_UNSEEN) else (frame,)
        frame = frame.f_back
    return frames[::-1]


def place_of(frames: list[types.FrameType]) -> Place:
    functions = ((function_of(each.f_code), each.f_lineno or 0) for each in frames)
    return tuple((each.checksum, each.starts.get(line, line - each.first)) for each, line in functions)


def describe(place: Place) -> str:
    function = _functions[place[-1][0]]
    return f"line {function.first + place[-1][1]} of {function.file}"


def has_source(place: Place) -> bool:
    return any(_functions[checksum].node for checksum, _ in place)


def is_within(place: Place, function: str) -> bool:
    return any(getattr(_functions[checksum].node, "name", None) == function for checksum, _ in place)


def may_assign(code: types.CodeType, name: str) -> bool:
    """Whether the function declares this variable `global` or `nonlocal`, as far as is known."""
    if (node := function_of(code).node) is None:
        return code.co_name != "<lambda>"
    return any(name in each.names for each in ast.walk(node) if isinstance(each, (ast.Global, ast.Nonlocal)))


def returns_a_value(function: Any) -> bool:
    """Whether its source says so plainly. To return what another call gives does not."""
    while isinstance(function, functools.partial):
        function = function.func
    code = getattr(function, "__code__", None) or getattr(type(function).__call__, "__code__", None)
    if code is None or (node := function_of(code).node) is None:
        return False
    results: list[Any] = (
        [node.body] if type(node) is ast.Lambda else [each.value for each in ast.walk(node) if type(each) is ast.Return]
    )
    for each in results:
        while isinstance(each, (ast.Call, ast.Attribute, ast.IfExp)):  # As in `gradient.clamp(-1, 1)`.
            each = getattr(each, "func", None) or getattr(each, "value", None) or getattr(each, "body", None)
        if isinstance(each, (ast.BinOp, ast.UnaryOp)) or getattr(each, "id", None) in ("torch", *code.co_varnames):
            return True
    return False


@functools.cache
def counts_from_a_constant(code: types.CodeType) -> list[tuple[str, str]]:
    """The variables in its closure that their function sets to a constant, and then only changes, as by `+=`. Each
    comes with that constant."""
    counts = []
    outer = (each for each in _functions_in(code.co_filename) if each.lineno < code.co_firstlineno <= each.end_lineno)
    for function, name in itertools.product(outer, code.co_freevars):
        parts = list(ast.walk(function))
        stores = {each for each in parts if type(each) is ast.Name and each.id == name and type(each.ctx) is ast.Store}
        changes = stores & {each.target for each in parts if type(each) is ast.AugAssign}
        for each in function.body if changes and not may_assign(code, name) else ():
            if type(each) is ast.Assign and type(each.value) is ast.Constant and stores - changes == {*each.targets}:
                counts.append((name, ast.unparse(each.value)))
    return counts


class Block(NamedTuple):
    """What a loop, an `if` or an `except` rules, as reached through certain calls."""

    node: Any
    header: Place
    first: Place
    end: Place

    @property
    def is_loop(self) -> bool:
        return isinstance(self.node, LOOPS)

    def has(self, place: Place) -> bool:
        return (self.header if self.is_loop else self.first) <= place < self.end

    def deciders(self) -> dict[Place, Any]:
        """Its header, and the earlier assignments to the variables of that."""
        found, names = {}, set()
        for place, node in reversed(_within(self.header, len(self.header) - 1, 0, self.header[-1][1]).items()):
            named = [each for each in header_of(self.node if place == self.header else node) if type(each) is ast.Name]
            assigns = any(each.id in names and isinstance(each.ctx, ast.Store) for each in named)
            if place == self.header or (assigns and not isinstance(node, ast.For)):
                found[place] = node
                names |= {each.id for each in named}
        return found


@functools.cache
def blocks_around(place: Place) -> list[Block]:
    """From the innermost."""
    blocks = []
    for depth, (checksum, _) in enumerate(place):
        for node, first, last in _functions[checksum].blocks if checksum in _functions else ():
            lines = (each - _functions[checksum].first for each in (node.lineno, first, last + 1))
            blocks.append(Block(node, *((*place[:depth], (checksum, each)) for each in lines)))
    return [each for each in reversed(blocks) if each.has(place)]


def _within(place: Place, depth: int, first: int, last: int) -> dict[Place, Any]:
    """The statements on these lines of one of its calls."""
    checksum = place[depth][0]
    statements = _functions[checksum].statements.items() if checksum in _functions else ()
    return {(*place[:depth], (checksum, line)): node for line, node in statements if first <= line <= last}


@functools.cache
def statements_between(start: Place, end: Place) -> dict[Place, Any]:
    """Those that the program may have run from one place to the next, with their own."""
    shared = next((at for at, pair in enumerate(zip(start, end)) if pair[0] != pair[1]), min(len(start), len(end)))
    found: dict[Place, Any] = {}
    if start[shared:] and end[shared:] and start[shared][0] == end[shared][0]:
        if end < start and (loops := [each for each in blocks_around(start) if each.is_loop and each.has(end)]):
            loop = loops[0] if isinstance(loops[0].node, ast.While) and end == loops[0].header else loops[-1]
            found = statements_between(start, loop.end) | statements_between(loop.header, end)
            return {place: node for place, node in found.items() if loop.has(place)}
        found, shared = _within(start, shared, start[shared][1], end[shared][1]), shared + 1
    elif shared:
        found = _within(start, shared - 1, start[shared - 1][1], start[shared - 1][1])
    for depth in range(shared, len(start)):
        found |= _within(start, depth, start[depth][1], sys.maxsize)
    for depth in range(shared, len(end)):
        found |= _within(end, depth, 0, end[depth][1])
    return found
