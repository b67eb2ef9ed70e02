"""Where the program is, and what its source says of that place. A program without source has no statements here."""

from __future__ import annotations

import ast
import functools
import linecache
import sys
import traceback
import types
from collections.abc import Iterable
from typing import Any, NamedTuple

Place = tuple[tuple[str, int], ...]  # The file and line of each of the program's calls, from the outermost.


def here() -> Place:
    frames = [
        each for each in traceback.walk_stack(sys._getframe()) if each[0].f_globals.get("__package__") != __package__
    ]
    return tuple((frame.f_code.co_filename, line) for frame, line in reversed(frames))


@functools.cache
def _statements_in(file: str) -> list[Any]:
    try:
        return [each for each in ast.walk(ast.parse("".join(linecache.getlines(file)))) if isinstance(each, ast.stmt)]
    except (SyntaxError, ValueError):  # It has been edited since it was loaded.
        return []


@functools.cache
def may_assign(code: types.CodeType, name: str) -> bool:
    """Whether the function declares this variable `global` or `nonlocal`, as far as is known."""
    if code.co_name == "<lambda>":
        return False
    functions = [each for each in _statements_in(code.co_filename) if getattr(each, "name", None) == code.co_name]
    inner = (each for function in functions for each in ast.walk(function))
    return not functions or any(name in each.names for each in inner if isinstance(each, (ast.Global, ast.Nonlocal)))


class Block(NamedTuple):
    """A loop or an `if`, as reached through certain calls."""

    calls: Place
    file: str
    header: range
    body: range

    def _line_of(self, place: Place) -> int:
        depth = len(self.calls)
        return place[depth][1] if place[:depth] == self.calls and place[depth:] and place[depth][0] == self.file else 0

    def has_in_header(self, place: Place) -> bool:
        return self._line_of(place) in self.header

    def has_in_body(self, place: Place) -> bool:
        return self._line_of(place) in self.body

    def follows(self, place: Place) -> bool:
        """Whether that lies in the statement just before it."""
        statements, line = _statements_in(self.file), self._line_of(place)
        return 0 < line < self.header.start and not any(line < each.lineno < self.header.start for each in statements)

    def has(self, place: Place) -> bool:
        return self.has_in_header(place) or self.has_in_body(place)


def blocks_around(place: Place, *statements: type) -> Iterable[Block]:
    """Those of these classes, from the innermost."""
    for depth, (file, line) in reversed(list(enumerate(place))):
        for each in reversed(_statements_in(file)):
            if type(each) in statements and each.lineno <= line <= each.end_lineno:
                first = each.body[0].lineno
                header = range(each.lineno, max(first, each.lineno + 1))
                yield Block(place[:depth], file, header, range(first, each.end_lineno + 1))
