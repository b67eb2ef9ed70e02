"""Which of the program's statements a call that goes on from a commit runs once more, and which it leaves out."""

from __future__ import annotations

import ast
import copy
import functools
import operator
from collections.abc import Container
from typing import Any, NamedTuple

from ._blame import name_of
from ._kinds import LEAVES
from ._source import Block, Place, blocks_around, has_source, header_of, statements_between

_COMPARISONS: dict[type, Any] = {ast.Gt: operator.gt, ast.GtE: operator.ge, ast.Lt: operator.lt, ast.LtE: operator.le}
_deciders = functools.cache(Block.deciders)


class Route(NamedTuple):
    """The places come in the order of the source. All are empty if nothing is known."""

    entrance: Place = ()  # The header of the outermost loop around the commit, or else the commit.
    rejoins: Place = ()  # What lies before it is repeated: the header of the loop that trains, or else the commit.
    commit: Place = ()
    round_end: Place = ()  # From the commit to here is left out.
    outer_end: Place = ()  # So is the rest up to here, unless `State` decides otherwise.
    drops: Place = ()  # If the loop finds its way back by dropping batches, it runs up to here for each of those.

    def leaves_out(self, place: Place) -> bool:
        return self.commit < place < self.outer_end

    def may_differ_at(self, place: Place) -> bool:
        """Whether a resumed call may come there more or less often than an unbroken one, before it next trains."""
        is_before = place[: len(self.rejoins)] <= self.rejoins or place < self.drops
        return bool(self.commit) and (is_before or self.leaves_out(place))

    def is_in_step(self, place: Place) -> bool:
        """Whether both surely come there."""
        return not self.may_differ_at(place) and (place <= self.commit or self.rejoins == self.commit)


def route_to(commit: Place, training: Place, reads: Reads, moved: Container[str]) -> Route:
    """`training` is where the program has last trained, and `moved` are the integers that have changed since.
    If those are all that steer the loops, nothing is left that could lead back into this round of an outer one."""
    if not has_source(commit):
        return Route()
    blocks, counters = blocks_around(commit), reads.counters_of(commit)
    loops = [each for each in blocks if each.is_loop]
    entrance = loops[-1].header if loops else commit
    shared = [each for each in blocks if each.has(training)] if training < commit else []
    loop = next((each for each in shared if each.is_loop), None)
    if loop is None or _assigns(commit, end := shared[0].end, counters | reads.counters_of(training)):
        return Route(entrance, commit, commit, commit, commit)  # This round is repeated.
    is_in_step = len(counters) == 1 or blocks[0] == loop  # Otherwise they may be set only for each commit.
    if counters and all(each in moved for each in counters) and is_in_step and shared[0] == loop:
        outer_end = end if _assigns(commit, loops[-1].end, counters) else loops[-1].end
        return Route(entrance, loop.header, commit, end, outer_end, _drops(loop, training, reads))
    return Route(entrance, loop.header, commit, end, end, _drops(loop, training, reads))


@functools.cache
def _assigns(start: Place, end: Place, attributes: frozenset[str]) -> bool:
    nodes = (node for place, node in statements_between(start, end).items() if start < place < end)
    parts = (each for node in nodes for each in header_of(node) if isinstance(each, ast.Attribute))
    return any(each.attr in attributes and isinstance(each.ctx, ast.Store) for each in parts)


def uncounted_by(route: Route) -> str | None:
    """The attribute, if the commit follows the training in a round of `for state.epoch in range(state.epoch, n)`."""
    for block in (each for each in blocks_around(route.commit) if each.header == route.rejoins != route.commit):
        match block.node:
            case ast.For(target=ast.Attribute(attr=name), iter=ast.Call(args=[ast.Attribute(attr=first), _])):
                return name if name == first and not _assigns(block.header, route.commit, frozenset([name])) else None
    return None


def _drops(loop: Block, training: Place, reads: Reads) -> Place:
    """Looks for `if number < state.batch: continue`, and for `islice(batches, state.batch, None)`."""
    for block in blocks_around(training):
        match block.node:
            case ast.If(test=ast.Compare(ops=[ast.Lt() | ast.LtE() | ast.Gt() | ast.GtE()])):
                is_plain = not any(isinstance(each, ast.Call) for each in header_of(block.node))
                if is_plain and loop.first <= block.header and _names_in(block.node.test) & _names_in(loop.node):
                    if reads.by(block) and not block.node.orelse:
                        return block.header
    calls = (each for node in _deciders(loop).values() for each in header_of(node) if name_of(each) == "islice")
    return loop.first if reads.by(loop) and any(len(each.args) > 2 for each in calls) else ()


def _names_in(node: Any) -> set[str]:
    """Those in an expression, or those that a `for` assigns."""
    parts = () if isinstance(node, ast.While) else header_of(getattr(node, "target", node))
    return {each.id for each in parts if isinstance(each, ast.Name)}


def _is_decided_alike(test: Any, then: dict[str, Any], now: dict[str, Any]) -> bool:
    """For a test that compares something with a constant, such as an attribute of `State`, the epoch or the rank."""
    match test:
        case ast.Compare(left=ast.Attribute(attr=name), ops=[kind], comparators=[ast.Constant(value=int(limit))]):
            if type(kind) in _COMPARISONS and type(then.get(name)) is type(now.get(name)) is int:
                return bool(_COMPARISONS[type(kind)](then[name], limit) == _COMPARISONS[type(kind)](now[name], limit))
        case ast.Compare(left=ast.Name() | ast.Call(), comparators=[ast.Constant(value=int())]):
            return not then
    return False


class Reads:
    """What `train` has last read from `State` at each place, and where it has committed."""

    def __init__(self) -> None:
        self.values: dict[Place, dict[str, Any]] = {}  # `...` stands for a value that may change in place.
        self.commits: set[Place] = set()
        self.has_trained = False  # In this call, whose variables are then no longer as a resumed call would have them.

    def add(self, place: Place, name: str, value: Any) -> None:
        self.values[place] = self.values.get(place, {}) | {name: value if type(value) in LEAVES else ...}

    def copy(self) -> Reads:
        (other := copy.copy(self)).values = dict(self.values)
        return other

    def sees(self, route: Route) -> bool:
        """Whether `train` is seen just at its entrance."""
        return route.entrance in self.values or route.entrance == route.commit

    def counters_of(self, commit: Place) -> frozenset[str]:
        """The integers that steer the loops around that place."""
        read = (self.by(each).items() for each in blocks_around(commit) if each.is_loop)
        return frozenset(name for each in read for name, value in each if type(value) is int)

    def is_guarded(self, place: Place) -> bool:
        """Whether `State` is asked before that place, in loops that a resumed call runs from their first rounds."""
        asking = [each for each in blocks_around(place) if self.by(each)]
        return bool(asking) and not any(each.is_loop for each in asking)

    def is_at_zero(self, place: Place, counters: Container[str]) -> bool:
        """Whether it lies under a condition such as `if state.batch == 0`, on one of these attributes."""
        for block in blocks_around(place):
            match getattr(block.node, "test", None):
                case ast.Compare(ops=[ast.Eq()], comparators=[ast.Constant(value=0)]) | ast.UnaryOp(op=ast.Not()):
                    if not block.is_loop and any(name in counters for name in self.by(block)):
                        return True
        return False

    def may_pass_by(self, place: Place, route: Route, state: dict[str, Any]) -> bool:
        """Whether this state may lead a resumed call past that place, as under `if state.batch == 0`."""
        for block in blocks_around(place):
            if block.has(route.rejoins) and (block.is_loop or route.rejoins != route.commit):
                continue
            if block.is_loop and any(map(block.has, self.commits)):
                return True
            if not block.is_loop and _is_decided_alike(getattr(block.node, "test", None), self.by(block), state):
                continue
            if not block.is_loop and self.has_trained and not self.by(block):
                return True
            for name, then in self.by(block).items():
                now = state.get(name)
                if not block.is_loop if then is ... else type(now) is not type(then) or now != then:
                    return True
        return False

    def by(self, block: Block) -> dict[str, Any]:
        return {name: value for each in _deciders(block) for name, value in self.values.get(each, {}).items()}
