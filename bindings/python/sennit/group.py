"""Collectives on NumPy arrays."""

from __future__ import annotations

import contextlib
import functools
import math
from typing import Any, Callable, Concatenate, Optional, ParamSpec, Sequence, TypeVar

import numpy as np
from numpy.typing import ArrayLike

from . import _core
from ._collective import CollectiveRequest, Operation
from .errors import Error, error_for
from .request import Request

Counts = Optional[Sequence[int]]
_P = ParamSpec("_P")
_T = TypeVar("_T")


def _aborting(start: Callable[Concatenate[Group, _P], Request[_T]]) -> Callable[Concatenate[Group, _P], Request[_T]]:
    """A call that cannot even start aborts the group, or the other ranks would wait for it."""

    @functools.wraps(start)
    def guarded(self: Group, /, *arguments: _P.args, **keywords: _P.kwargs) -> Request[_T]:
        try:
            return start(self, *arguments, **keywords)
        except Exception:
            self.abort()
            raise
    return guarded


def _blocking(start: Callable[Concatenate[Group, _P], Request[_T]]) -> Callable[Concatenate[Group, _P], _T]:
    """After Ctrl-C nobody could wait for the call again, and repeating it would pair it with the others' next one."""

    @functools.wraps(start)
    def run(self: Group, /, *arguments: _P.args, **keywords: _P.kwargs) -> _T:
        request = start(self, *arguments, **keywords)
        try:
            return request.wait()
        except BaseException:
            if not request.done():
                self._core.give_up()
                with contextlib.suppress(Error):
                    request.wait()  # Until then the arrays are the library's.
            raise
    run.__name__ = start.__name__.removeprefix("async_")
    return run


def _array(data: ArrayLike) -> np.ndarray:
    return np.asarray(data, order="C")


def _elements(counts: Counts, array: np.ndarray) -> list[int]:
    return [] if counts is None else [int(rows) * math.prod(array.shape[1:]) for rows in counts]


def _rows_like(array: np.ndarray, rows: int, out: np.ndarray | None) -> np.ndarray:
    return np.empty((rows, *array.shape[1:]), array.dtype) if out is None else out


class Group:
    """Ranks that make the same collective calls in the same order: `job.world`, or a part of it from `split`.

    Each call blocks and returns its output, and has an `async_` form that returns a request to `wait()` for or `await`.
    The output is a new array unless `out` is given. Blocks are cut along the first axis: evenly, or with `counts[r]` rows
    for rank r. `op` is an `Op` from `sum` to `bit_xor`, the name of one, "average", or an associative function of two arrays
    such as `np.hypot`. That gets flat pieces, so it must work element by element. Unless it is `commutative`, its left operand comes
    from lower ranks. The result keeps the dtype, as with `np.add`: small integers wrap around, and the sum of booleans is their "or".

    If ranks disagree about a call or one fails, that call and all later ones of the group raise `Error` on every rank.
    Ctrl-C in a blocking call aborts the group or, if the job survives failures, revokes the epoch.
    """

    def __init__(self, core: _core.Group):
        self._core = core

    @property
    def rank(self) -> int:
        return self._core.rank

    @property
    def size(self) -> int:
        return self._core.size

    def job_rank(self, member: int) -> int:
        """A member's rank in the job."""
        return self._core.job_rank(member)

    def split(self, colour: int, key: int = 0) -> Group:
        """Members that give the same colour form a new group, in the order of their keys and then their ranks."""
        try:
            return Group(self._core.split(colour, key))
        except TypeError:
            self.abort()  # Or the other ranks would take this one's next call for this one.
            raise

    def split_by_machine(self) -> Group:
        """The members on this machine."""
        return Group(self._core.split_by_machine())

    def subgroup(self, members: Sequence[int], label: int) -> Group:
        """A new group of these members, in this order. Only they call it, all with a `label` that is new to this group."""
        return Group(self._core.subgroup(members, label))

    def abort(self) -> None:
        """Fails, on every member, the calls that this rank has not finished and all later ones."""
        self._core.abort()

    @_aborting
    def async_barrier(self) -> Request[None]:
        """Ends once every rank has called it."""
        return CollectiveRequest(self._core, "barrier", None, None)

    @_aborting
    def async_broadcast(self, data: ArrayLike, root: int = 0) -> Request[Any]:
        """Overwrites each rank's `data` with the root's. A number, or an array that is read-only, is copied first."""
        in_place = isinstance(data, np.ndarray) and data.flags.writeable
        return CollectiveRequest(self._core, "broadcast", None, np.asarray(data) if in_place else np.array(data, order="C"),
                                 root=root)

    @_aborting
    def async_reduce(self, data: ArrayLike, op: Operation = "sum", root: int = 0, *, out: np.ndarray | None = None,
                     commutative: bool = False) -> Request[Any]:
        """Combines all ranks' `data`, element by element. The root gets the result, and the others `None`."""
        data = _array(data)
        out = None if self.rank != root else np.empty_like(data) if out is None else out
        return CollectiveRequest(self._core, "reduce", data, out, op=op, commutative=commutative, root=root)

    @_aborting
    def async_all_reduce(self, data: ArrayLike, op: Operation = "sum", *, out: np.ndarray | None = None,
                         commutative: bool = False) -> Request[Any]:
        """As `reduce`, but every rank gets the result. `out` may be `data` itself."""
        data = _array(data)
        return CollectiveRequest(self._core, "all_reduce", data, np.empty_like(data) if out is None else out, op=op,
                                 commutative=commutative)

    @_aborting
    def async_gather(self, data: ArrayLike, root: int = 0, *, counts: Counts = None,
                     out: np.ndarray | None = None) -> Request[Any]:
        """The root gets all ranks' `data` stacked, or with `counts` concatenated. The others get `None`."""
        data = _array(data)
        out = self._gathered(data, counts, out) if self.rank == root else None
        return CollectiveRequest(self._core, "gather", data, out, root=root, counts=_elements(counts, data))

    @_aborting
    def async_all_gather(self, data: ArrayLike, *, counts: Counts = None, out: np.ndarray | None = None) -> Request[Any]:
        """As `gather`, but every rank gets the result."""
        data = _array(data)
        return CollectiveRequest(self._core, "all_gather", data, self._gathered(data, counts, out),
                                 counts=_elements(counts, data))

    @_aborting
    def async_scatter(self, data: ArrayLike | None, out: np.ndarray, root: int = 0, *, counts: Counts = None) -> Request[Any]:
        """Fills each rank's `out` with its block of the root's `data`. The others' `data` is not looked at."""
        whole = self._divisible(data, counts) if self.rank == root else None  # type: ignore[arg-type]
        return CollectiveRequest(self._core, "scatter", whole, out, root=root, counts=_elements(counts, out))

    @_aborting
    def async_reduce_scatter(self, data: ArrayLike, op: Operation = "sum", *, counts: Counts = None,
                             out: np.ndarray | None = None, commutative: bool = False) -> Request[Any]:
        """Combines all ranks' `data`, and gives block r of the result to rank r."""
        data = _array(data)
        out = _rows_like(data, len(data) // self.size if counts is None else counts[self.rank], out)
        return CollectiveRequest(self._core, "reduce_scatter", data, out, op=op, commutative=commutative,
                                 counts=_elements(counts, data))

    @_aborting
    def async_all_to_all(self, data: ArrayLike, *, send_counts: Counts = None, receive_counts: Counts = None,
                         out: np.ndarray | None = None) -> Request[Any]:
        """Block j of rank i's `data` becomes block i of rank j's result."""
        data = self._divisible(data, send_counts)
        out = _rows_like(data, len(data) if receive_counts is None else sum(receive_counts), out)
        return CollectiveRequest(self._core, "all_to_all", data, out, counts=_elements(send_counts, data),
                                 receive_counts=_elements(receive_counts, data))

    barrier = _blocking(async_barrier)
    broadcast = _blocking(async_broadcast)
    reduce = _blocking(async_reduce)
    all_reduce = _blocking(async_all_reduce)
    gather = _blocking(async_gather)
    all_gather = _blocking(async_all_gather)
    scatter = _blocking(async_scatter)
    reduce_scatter = _blocking(async_reduce_scatter)
    all_to_all = _blocking(async_all_to_all)

    def _divisible(self, data: ArrayLike, counts: Counts) -> np.ndarray:
        """The library counts elements, and would cut through a row."""
        array = _array(data)
        if counts is None and array.ndim > 1 and len(array) % self.size:
            raise error_for("invalid_argument", f"{len(array)} rows cannot be cut evenly among {self.size} ranks: give counts")
        return array

    def _gathered(self, data: np.ndarray, counts: Counts, out: np.ndarray | None) -> np.ndarray:
        return _rows_like(data[np.newaxis], self.size, out) if counts is None else _rows_like(data, sum(counts), out)
