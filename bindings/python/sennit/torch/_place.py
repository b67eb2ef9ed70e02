"""After a failure the program goes on where it first asks the loop for a round, so it may commit only there."""

from __future__ import annotations

import collections
import dis
import gc
import itertools
import sys
import threading
import traceback
import types
from collections.abc import Callable, Iterable
from typing import Any

import numpy as np

from ._state import Loop

_ELSEWHERE = """the state's loop is asked for its rounds by `next`, in several places or on another thread, so a \
commit could come amid a step. Use the loop in one `for`, and tell by the step when to update. To load ahead, give \
`state.batches` some `num_workers`"""

_ZIPPED = """`{0}` takes a round's data before it asks the state's loop, which commits, so a failure would lose them. \
Put the loop first, as in `zip(state.steps(count), stream)`"""

_COMBINERS = zip, map, itertools.zip_longest  # Each keeps its iterators in a tuple, and asks them in turn.
_COLLECTIONS: Any = [], (), range(0), "", "é", b"", {}, {}.values(), {}.items(), set(), collections.deque()
_PLAIN = {itertools.count, itertools.repeat, type(reversed([])), *(type(iter(each)) for each in _COLLECTIONS)}
_INDEXING = reversed, type(iter(np.empty(0)))  # These call the `__getitem__` of any class.
_PASSING_ON = zip, enumerate, itertools.islice, itertools.cycle
_STEPS_OF_LOOPS = "FOR_ITER", "SEND", "YIELD_FROM"  # Python's instructions for `for` and `yield from`.


def frames_of_program() -> list[types.FrameType]:
    frames = (frame for frame, _ in traceback.walk_stack(sys._getframe()))
    return [each for each in frames if each.f_globals.get("__package__") != __package__]


def _is_inert(iterator: Any, committed: list[Any]) -> bool:
    """Whether asking it can change nothing that a commit holds. That cannot be known if it runs the program's code."""
    cls, sources = type(iterator), gc.get_referents(iterator)
    if cls in _PASSING_ON:
        sources += (part for each in sources[:] if type(each) is tuple for part in each)
        is_plain = all(_is_inert(each, committed) for each in sources if hasattr(type(each), "__next__"))
    else:
        is_plain = cls in _PLAIN or (cls in _INDEXING and all(type(each) in (tuple, np.ndarray) for each in sources))
    held = (part for each in committed for part in (each, *getattr(each, "__dict__", {}).values()))
    return is_plain and not any(each is iterator for each in held)


def require_first_in_zip(committed: Callable[[], list[Any]]) -> None:
    """Whatever is asked before the loop runs before its commit. Call while the loop is asked for a round."""
    frames = [frame for frame, _ in traceback.walk_stack(sys._getframe())]

    def leads_here(iterators: Iterable[Any]) -> bool:
        seen, unread = set(), list(iterators)
        while unread:
            if (cls := type(each := unread.pop())) is types.GeneratorType:
                if each.gi_frame in frames:
                    return True
            elif (cls is tuple or hasattr(cls, "__next__")) and id(each) not in seen:
                seen.add(id(each))
                unread += [each.rounds] if cls is Loop else gc.get_referents(each)
        return False

    for combiner in (each for each in gc.get_objects() if type(each) in _COMBINERS):
        iterators = next(each for each in gc.get_referents(combiner) if type(each) is tuple)
        earlier = (each for at, each in enumerate(iterators) if leads_here(iterators[at + 1 :]))
        if not all(_is_inert(each, committed()) for each in earlier):
            raise TypeError(_ZIPPED.format(type(combiner).__name__))


class Place:
    def __init__(self) -> None:
        self.calls: list[tuple[types.CodeType, int]] = []  # Each with its line, from when the loop has begun.
        self._thread = threading.get_ident()

    def note(self) -> None:
        self.calls = [(each.f_code, each.f_lineno) for each in frames_of_program()]

    def check(self) -> None:
        frames = frames_of_program()
        is_loop = dis.opname[frames[0].f_code.co_code[frames[0].f_lasti]] in _STEPS_OF_LOOPS
        calls = [(each.f_code, each.f_lineno) for each in frames]
        if not is_loop or calls != self.calls or threading.get_ident() != self._thread:
            raise TypeError(_ELSEWHERE)
