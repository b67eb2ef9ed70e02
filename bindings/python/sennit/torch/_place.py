"""After a failure the program goes on where it first asks the loop for a round, so it may commit only there."""

from __future__ import annotations

import dis
import gc
import itertools
import sys
import threading
import traceback
import types
from typing import Any

from ._state import Loop

_ELSEWHERE = """the state's loop is asked for its rounds by `next`, in several places or on another thread, so a \
commit could come amid a step. Use the loop in one `for`, and tell by the step when to update. To load ahead, give \
`state.batches` some `num_workers`"""

_ZIPPED = """`zip` takes a round's data before it asks the state's loop, which commits, so a failure would lose them. \
Put the loop first, as in `zip(state.steps(count), stream)`"""

_WRAPPERS = enumerate, itertools.islice, filter, map, tuple  # A map keeps its iterators in a tuple.
_STEPS_OF_LOOPS = "FOR_ITER", "SEND", "YIELD_FROM"  # Python's instructions for `for` and `yield from`.


def _frames_of_program() -> list[types.FrameType]:
    frames = (frame for frame, _ in traceback.walk_stack(sys._getframe()))
    return [each for each in frames if each.f_globals.get("__package__") != __package__]


def require_first_in_zip(holders: list[Any]) -> None:
    """Call while the loop is asked for a round. Any of the state's holders may be a stream."""
    frames = [frame for frame, _ in traceback.walk_stack(sys._getframe())]

    def leads_here(iterator: Any) -> bool:
        iterator = iterator.rounds if type(iterator) is Loop else iterator
        if isinstance(iterator, types.GeneratorType):
            return iterator.gi_frame in frames
        return type(iterator) in _WRAPPERS and any(map(leads_here, gc.get_referents(iterator)))

    def reads_state(iterator: Any) -> bool:
        if type(iterator) in _WRAPPERS:
            return any(map(reads_state, gc.get_referents(iterator)))
        frame = iterator.gi_frame if isinstance(iterator, types.GeneratorType) else None
        named = frame.f_locals if frame else getattr(iterator, "__dict__", {})
        return not set(map(id, holders)).isdisjoint(map(id, (iterator, *named.values())))

    for iterators in (each.__reduce__()[1] for each in gc.get_objects() if type(each) is zip):
        if any(leads_here(each) and any(map(reads_state, iterators[:at])) for at, each in enumerate(iterators)):
            raise TypeError(_ZIPPED)


class Place:
    def __init__(self) -> None:
        self.calls: list[tuple[types.CodeType, int]] = []  # Each with its line, from when the loop has begun.
        self._thread = threading.get_ident()

    def note(self) -> None:
        self.calls = [(each.f_code, each.f_lineno) for each in _frames_of_program()]

    def check(self) -> None:
        frames = _frames_of_program()
        is_loop = dis.opname[frames[0].f_code.co_code[frames[0].f_lasti]] in _STEPS_OF_LOOPS
        calls = [(each.f_code, each.f_lineno) for each in frames]
        if not is_loop or calls != self.calls or threading.get_ident() != self._thread:
            raise TypeError(_ELSEWHERE)
