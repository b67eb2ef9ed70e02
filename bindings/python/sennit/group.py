"""Collectives on NumPy arrays."""

from __future__ import annotations

import contextlib
import functools
import math
from collections.abc import Callable, Sequence
from typing import Any, Concatenate, ParamSpec, TypeVar

import numpy as np
from numpy.typing import ArrayLike, NDArray

from . import _core
from ._arrays import array_of, view_of, whole_records
from ._collective import BytesRequest, CollectiveRequest, Operation
from ._guard import guarded
from ._shapes import identity_of, require_fit
from .errors import Error, PeerFailed, error_for
from .request import Request

Counts = Sequence[int] | None
_P = ParamSpec("_P")
_T = TypeVar("_T")


def _starting(start: Callable[Concatenate[Group, _P], Request[_T]]) -> Callable[Concatenate[Group, _P], Request[_T]]:
    """The other ranks know nothing of a call that cannot even start, so here the library's errors give the group up
    too."""

    @guarded
    @functools.wraps(start)
    def run(self: Group, /, *arguments: _P.args, **keywords: _P.kwargs) -> Request[_T]:
        try:
            return start(self, *arguments, **keywords)
        except PeerFailed:
            raise  # The others know. Another thread may have recovered since, and then the group is a new one.
        except Error:
            with contextlib.suppress(Error):
                self._core.check()  # One that has failed already may be of an earlier epoch.
                self._give_up()
            raise

    return run


def _blocking(start: Callable[Concatenate[Group, _P], Request[_T]]) -> Callable[Concatenate[Group, _P], _T]:
    @functools.wraps(start)
    def run(self: Group, /, *arguments: _P.args, **keywords: _P.kwargs) -> _T:
        request = start(self, *arguments, **keywords)
        try:
            return request.wait()
        except BaseException:
            with contextlib.suppress(Error):
                if not request.done():
                    self._give_up()
                    request.wait()  # Until then the arrays are the library's.
            raise

    run.__name__ = start.__name__.removeprefix("async_")
    return guarded(run)


def _array(data: ArrayLike) -> NDArray[Any]:
    return np.asarray(array_of(data), order="C")


def _elements(counts: Counts, array: NDArray[Any]) -> list[int]:
    return [] if counts is None else [int(rows) * math.prod(array.shape[1:]) for rows in counts]


def _rows_like(array: NDArray[Any], rows: int, out: NDArray[Any] | None) -> NDArray[Any]:
    return np.empty((rows, *array.shape[1:]), array.dtype) if out is None else out


class Group:
    """Ranks that make the same collective calls in the same order: `job.world`, or a part of it from `split`.

    Each call blocks and returns its output, and has an `async_` form that returns a request to `wait()` for or `await`.
    `bytes` and other buffers count as arrays of their items. The output is a new array unless `out` is given.
    Blocks are cut along the first axis: evenly, or with `counts[r]` rows
    for rank r. `op` is an `Op` from `sum` to `bit_xor`, the name of one, "average", or an associative function of two
    arrays such as `np.hypot`. That gets flat pieces, so it must work element by element. Unless it is `commutative`,
    its left operand comes from lower ranks. The result keeps the dtype, as with `np.add`: small integers wrap around,
    and the sum of booleans is their "or".

    Ranks compare the type of their elements, which lie in C's order, and their shapes, apart from dimensions of 1.
    If ranks disagree about a call or one fails, that call and all later ones of the group raise `Error` on every rank.
    Ctrl-C in a blocking call, or a call that cannot start, aborts the group or, if the job survives failures, revokes
    the epoch.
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

    @guarded
    def split(self, colour: int, key: int = 0) -> Group:
        """Members that give the same colour form a new group, in the order of their keys and then their ranks."""
        return Group(self._core.split(colour, key))

    @guarded
    def split_by_machine(self) -> Group:
        """The members on this machine."""
        return Group(self._core.split_by_machine())

    def subgroup(self, members: Sequence[int], label: int) -> Group:
        """A new group of these members, in this order. Only they call it, all with a `label` that is new to this
        group."""
        return Group(self._core.subgroup(members, label, ()))

    def abort(self) -> None:
        """Fails, on every member, the calls that this rank has not finished and all later ones."""
        self._core.abort()

    def _give_up(self) -> None:
        self._core.give_up()

    @_starting
    def async_barrier(self) -> Request[None]:
        """Ends once every rank has called it."""
        return CollectiveRequest(self._core, "barrier", None, None)

    @_starting
    def async_broadcast(self, data: ArrayLike, root: int = 0) -> Request[Any]:
        """Overwrites each rank's `data`, which may be any writable buffer, with the root's. A value, such as a number,
        a list or `bytes`, stays as it is, and the result is the root's."""
        if isinstance(data, bytes):
            return BytesRequest(self._core, "broadcast", None, _array(data).copy(), root=root)
        out = view_of(whole_records(data))
        if out is None or not out.flags.writeable:
            holds_memory = out is not None or (hasattr(data, "__array__") and not isinstance(data, np.generic))
            if holds_memory and self.rank != root:
                raise error_for(
                    "invalid_argument",
                    f"a broadcast cannot overwrite this {type(data).__name__}: give a "
                    "writable NumPy array or another buffer",
                )
            out = _array(data).copy()
        return self._start("broadcast", None, out, root=root)

    @_starting
    def async_reduce(
        self,
        data: ArrayLike,
        op: Operation = "sum",
        root: int = 0,
        *,
        out: NDArray[Any] | None = None,
        commutative: bool = False,
    ) -> Request[Any]:
        """Combines all ranks' `data`, element by element. The root gets the result, and the others `None`."""
        data = _array(data)
        out = None if self.rank != root else np.empty_like(data) if out is None else out
        return self._start("reduce", data, out, op=op, commutative=commutative, root=root)

    @_starting
    def async_all_reduce(
        self, data: ArrayLike, op: Operation = "sum", *, out: NDArray[Any] | None = None, commutative: bool = False
    ) -> Request[Any]:
        """As `reduce`, but every rank gets the result. `out` may be `data` itself."""
        data = _array(data)
        return self._start(
            "all_reduce", data, np.empty_like(data) if out is None else out, op=op, commutative=commutative
        )

    @_starting
    def async_gather(
        self, data: ArrayLike, root: int = 0, *, counts: Counts = None, out: NDArray[Any] | None = None
    ) -> Request[Any]:
        """The root gets all ranks' `data` stacked, or with `counts` concatenated. The others get `None`."""
        data = _array(data)
        out = self._gathered(data, counts, out) if self.rank == root else None
        return self._start("gather", data, out, root=root, counts=counts)

    @_starting
    def async_all_gather(
        self, data: ArrayLike, *, counts: Counts = None, out: NDArray[Any] | None = None
    ) -> Request[Any]:
        """As `gather`, but every rank gets the result."""
        data = _array(data)
        return self._start("all_gather", data, self._gathered(data, counts, out), counts=counts)

    @_starting
    def async_scatter(
        self, data: ArrayLike | None, out: NDArray[Any], root: int = 0, *, counts: Counts = None
    ) -> Request[Any]:
        """Fills each rank's `out` with its block of the root's `data`. The others' `data` is not looked at."""
        whole = self._divisible(data, counts) if self.rank == root else None  # type: ignore[arg-type]
        return self._start("scatter", whole, out, root=root, counts=counts)

    @_starting
    def async_reduce_scatter(
        self,
        data: ArrayLike,
        op: Operation = "sum",
        *,
        counts: Counts = None,
        out: NDArray[Any] | None = None,
        commutative: bool = False,
    ) -> Request[Any]:
        """Combines all ranks' `data`, and gives block r of the result to rank r."""
        data = _array(data)
        out = _rows_like(data, len(data) // self.size if counts is None else counts[self.rank], out)
        return self._start("reduce_scatter", data, out, op=op, commutative=commutative, counts=counts)

    @_starting
    def async_all_to_all(
        self,
        data: ArrayLike,
        *,
        send_counts: Counts = None,
        receive_counts: Counts = None,
        out: NDArray[Any] | None = None,
    ) -> Request[Any]:
        """Block j of rank i's `data` becomes block i of rank j's result."""
        data = self._divisible(data, send_counts)
        out = _rows_like(data, len(data) if receive_counts is None else sum(receive_counts), out)
        return self._start(
            "all_to_all",
            data,
            out,
            counts=send_counts,
            receive_counts=receive_counts,
        )

    barrier = _blocking(async_barrier)
    broadcast = _blocking(async_broadcast)
    reduce = _blocking(async_reduce)
    all_reduce = _blocking(async_all_reduce)
    gather = _blocking(async_gather)
    all_gather = _blocking(async_all_gather)
    scatter = _blocking(async_scatter)
    reduce_scatter = _blocking(async_reduce_scatter)
    all_to_all = _blocking(async_all_to_all)

    def _start(
        self, kind: str, data: Any, out: Any, counts: Counts = None, receive_counts: Counts = None, **options: Any
    ) -> Request[Any]:
        common = out if kind in ("broadcast", "scatter") else data  # The array that every rank gives.
        has_own_rows = kind != "reduce_scatter" and (counts is not None or kind == "all_to_all")
        if data is not None and out is not None:
            require_fit(data.shape, out.shape, 0 if has_own_rows else None)
        return CollectiveRequest(
            self._core,
            kind,
            data,
            out,
            counts=_elements(counts, common),
            receive_counts=_elements(receive_counts, common),
            identity=identity_of(common.shape, has_own_rows),
            **options,
        )

    def _divisible(self, data: ArrayLike, counts: Counts) -> NDArray[Any]:
        """The library counts elements, and would cut through a row."""
        array = _array(data)
        if counts is None and array.ndim > 1 and len(array) % self.size:
            raise error_for(
                "invalid_argument", f"{len(array)} rows cannot be cut evenly among {self.size} ranks: give counts"
            )
        return array

    def _gathered(self, data: NDArray[Any], counts: Counts, out: NDArray[Any] | None) -> NDArray[Any]:
        return _rows_like(data[np.newaxis], self.size, out) if counts is None else _rows_like(data, sum(counts), out)
