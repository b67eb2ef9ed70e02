"""The `break` and `return` statements that follow a commit in its loop, and that a resumed call would not come to."""

from __future__ import annotations

import ast
import contextlib
import functools
import types
from typing import NamedTuple

from ._blame import name_of, names_in
from ._route import Route
from ._source import Place, blocks_around, header_of, statements_between
from ._writes import QUERIES

_RECEIVES = "all_reduce", "broadcast", "broadcast_object_list", "all_gather", "all_gather_object", "recv"


class Exit(NamedTuple):
    place: Place
    ends_all: bool  # Whether it leaves the outermost loop.
    tests: list[tuple[types.CodeType, bool]] | None  # With the answers that lead there. None if the commit cannot tell.

    def is_due(self, frames: list[types.FrameType]) -> bool:
        with contextlib.suppress(Exception):  # A test may name a variable that has yet to be set.
            names = names_in(frames[len(self.place) - 1])
            return self.tests is not None and all(bool(eval(test, names)) == answer for test, answer in self.tests)
        return False


@functools.cache
def exits_of(route: Route) -> list[Exit]:
    exits: list[Exit] = []
    later: set[str] = set()  # The variables that get their values only after the commit.
    for place, node in sorted(statements_between(route.commit, route.outer_end).items()):
        if not route.leaves_out(place) or len(place) > len(route.rejoins):
            continue
        parts, blocks = list(header_of(node)), blocks_around(place)
        receives = any(name_of(each) in _RECEIVES for each in parts)
        later |= {each.id for each in parts if type(each) is ast.Name and (receives or type(each.ctx) is ast.Store)}
        kinds, loop = set(map(type, parts)), next((each for each in blocks if each.is_loop), None)
        if not loop or not (ast.Return in kinds or (ast.Break in kinds and loop.has(route.commit))):
            continue
        own = [each for each in reversed(blocks) if not each.has(route.commit)]
        if not all(each.is_loop or isinstance(each.node, ast.If) for each in own):  # Only an error leads there.
            continue
        tests = [
            (each.node.test, each.first[-1][1] - each.header[-1][1] == each.node.body[0].lineno - each.node.lineno)
            for each in own
            if not each.is_loop
        ] + ([(node.test, True)] if isinstance(node, ast.If) else [])
        is_unknown = any(each.is_loop for each in own) or any(
            getattr(each, "id", None) in later or (type(each) is ast.Call and name_of(each) not in QUERIES)
            for test, _ in tests
            for each in ast.walk(test)
        )
        ends_all = len(place) == len(route.entrance) if ast.Return in kinds else loop.header == route.entrance
        compiled = [(compile(ast.Expression(test), "", "eval"), answer) for test, answer in tests]
        exits.append(Exit(place, ends_all, None if is_unknown else compiled))
    return exits
