"""One collective call under way: its arrays as the core takes them, and the request that waits for it."""

from __future__ import annotations

import asyncio
import atexit
import contextlib
import functools
import os
import threading
import zlib
from collections.abc import Callable, Sequence
from concurrent.futures import ThreadPoolExecutor
from typing import Any, TypeVar, cast

import numpy as np
from numpy.typing import NDArray

from . import _core
from ._arrays import whole_records
from ._core import Op
from ._loop import seconds
from .errors import Error, error_for
from .request import Request

T = TypeVar("T")
Operation = Op | str | Callable[[NDArray[Any], NDArray[Any]], Any]

bfloat16 = np.dtype([("bfloat16", np.uint16)])
"""NumPy has no bfloat16. View the bits as this, and collectives take them for it: `bits.view(sennit.bfloat16)`."""

# In the order of `Collective::Kind`, `DataType` and `ReduceOp` in the C++ headers.
_KINDS = [
    "barrier",
    "broadcast",
    "reduce",
    "all_reduce",
    "gather",
    "scatter",
    "all_gather",
    "reduce_scatter",
    "all_to_all",
]
_TYPES = {np.dtype(name): number for number, name in enumerate("i1 u1 i2 u2 i4 u4 i8 u8 f4 f8 c8 c16 bool f2".split())}
_TYPES[bfloat16] = len(_TYPES)
_OPAQUE = len(_TYPES)
_OPERATIONS = {
    name: number
    for number, name in enumerate(
        "sum product min max logical_or logical_and logical_xor bit_or bit_and bit_xor average".split()
    )
}

# An await blocks a thread for so long at a time, so that it can be cancelled.
_AWAIT_SLICE_SECONDS = 0.1

_under_way: set[CollectiveRequest[Any]] = set()


def has_calls_under_way() -> bool:
    return bool(_under_way)


@functools.cache
def _waiters(process: int) -> ThreadPoolExecutor:
    """The program may keep the event loop's own executor busy. A forked child lacks its parent's threads."""
    return ThreadPoolExecutor(thread_name_prefix="sennit-await")


def _bytes_of(array: NDArray[Any] | None) -> Any:
    return bytearray() if array is None else array.reshape(-1).view(np.uint8)


def _element_of(dtype: np.dtype[Any], identity: int) -> tuple[int, int, int]:
    """The type, size and identity of an `ElementType`. Raw bytes have no identity, and so match a struct of C or
    C++."""
    if dtype in _TYPES:
        return _TYPES[dtype], dtype.itemsize, identity
    is_raw = dtype.kind == "V" and dtype.names is None
    return _OPAQUE, dtype.itemsize, identity if is_raw else zlib.crc32(str(dtype).encode(), identity) | 1


def _number_of(op: Op | str) -> int:
    name = op if isinstance(op, str) else op.name
    if name not in _OPERATIONS:
        raise error_for(
            "invalid_argument", f"collectives have no operation {name!r}: choose from {', '.join(_OPERATIONS)}"
        )
    return _OPERATIONS[name]


class CollectiveRequest(Request[T]):
    """Its result is the output array. The call goes on, and keeps its arrays alive, even if the request is dropped."""

    def __init__(
        self,
        group: _core.Group,
        kind: str,
        data: NDArray[Any] | None,
        out: NDArray[Any] | None,
        *,
        op: Operation = "sum",
        commutative: bool = False,
        root: int = 0,
        counts: Sequence[int] = (),
        receive_counts: Sequence[int] = (),
        identity: int = 0,
    ):
        """`identity` is a further number that the ranks must agree on."""
        self._tasks = {}
        self._group, self._out = group, out
        self._code: str | None = None
        self._raised: list[BaseException] = []
        dtype = next((array.dtype for array in (data, out) if array is not None), np.dtype("u1"))
        if out is not None and out.dtype != dtype:
            raise TypeError(f"the input is {dtype}, and the output {out.dtype}")
        whole_records(out)
        # The library writes only contiguous memory. The lock is held while a copy is put back into the output.
        self._copy: tuple[NDArray[Any], threading.Lock] | None = None
        if out is not None and not out.flags.c_contiguous:
            if not out.flags.writeable:
                raise ValueError("the output is read-only")
            self._copy = (out := np.array(out, order="C")), threading.Lock()
        core_op: Any = _number_of(op) if isinstance(op, (str, Op)) else self._on_memory(op, dtype, self._raised)
        self._call = group.start(
            _KINDS.index(kind),
            _bytes_of(data),
            _bytes_of(out),
            _element_of(dtype, identity),
            core_op,
            commutative,
            root,
            counts,
            receive_counts,
        )
        _under_way.add(self)
        if len(_under_way) & (len(_under_way) - 1) == 0 and len(_under_way) > 1:  # at each doubling
            for request in list(_under_way):
                request.done()

    @staticmethod
    def _on_memory(
        function: Callable[..., Any], dtype: np.dtype[Any], raised: list[BaseException]
    ) -> Callable[..., bool]:
        def combine(*views: memoryview) -> bool:
            try:
                result, left, right = (np.frombuffer(view, dtype) for view in views)
                # Copies, since a traceback may outlive the memory. NumPy refuses to cut fractions off.
                combined = function(left.copy(), right.copy())
                if np.size(combined) != result.size:  # NumPy would repeat a single value.
                    raise error_for(
                        "invalid_argument",
                        "an operation gets flat pieces of the arrays, and must combine them "
                        f"element by element: this one made {np.size(combined)} of {result.size}",
                    )
                np.copyto(result, combined)
                return True
            except BaseException as error:
                raised.append(error)
                return False
            finally:
                result = left = right = views = None  # type: ignore[assignment]

        return combine

    def _ended_within(self, timeout: float | None) -> bool:
        # Another thread may see the end while this one's wait runs out.
        if self._code is None and (code := self._call.wait(seconds(timeout))) is not None:
            if self._copy is not None and self._out is not None and code == "ok":
                with self._copy[1]:
                    if self._code is None:
                        np.copyto(self._out, self._copy[0])
                    self._code = code
            self._code = code
            _under_way.discard(self)
        return self._code is not None

    def done(self) -> bool:
        return self._ended_within(0)

    def wait(self, timeout: float | None = None) -> T:
        if not self._ended_within(timeout):
            raise error_for("timed_out", f"the collective has not ended after {timeout} s")
        return cast(T, self._result())

    def cancel(self) -> bool:
        """A collective cannot be canceled, but its group can be aborted."""
        return False

    async def _end(self) -> None:
        while not self.done():
            wait = asyncio.wrap_future(_waiters(os.getpid()).submit(self._ended_within, _AWAIT_SLICE_SECONDS))
            try:
                await asyncio.wait([wait], timeout=_AWAIT_SLICE_SECONDS)  # It may be queued behind other awaits.
            finally:
                wait.cancel()

    def _result(self) -> Any:
        if self._raised:
            raise self._raised[0]
        if self._code != "ok":
            self._group.check()
            raise error_for(str(self._code), "the collective failed")  # in a world that has been replaced since
        return self._out[()] if self._out is not None and self._out.ndim == 0 else self._out


class BytesRequest(CollectiveRequest[bytes]):
    """Its result is the output array's bytes."""

    def _result(self) -> bytes:
        return bytes(super()._result())


@atexit.register
def give_up_calls_under_way() -> None:
    """The library must not call into Python, or touch its arrays, while the interpreter shuts down."""
    for request in list(_under_way):
        with contextlib.suppress(Error):
            if not request.done():
                request._group.give_up()
                request._ended_within(None)
