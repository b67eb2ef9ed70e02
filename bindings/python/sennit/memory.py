"""Memory that peers may read, write and update."""

from __future__ import annotations

import dataclasses
import math
import operator
from typing import Any, TypeVar

import numpy as np
from numpy.typing import NDArray

from . import _core

_Self = TypeVar("_Self", bound="Region")


@dataclasses.dataclass(frozen=True)
class RemoteAddress:
    """A place in a peer's registered memory. Add bytes to it; give it to peers, as by `Job.all_gather`."""

    key: int
    offset: int = 0

    def __add__(self, size_bytes: int) -> RemoteAddress:
        return RemoteAddress(self.key, self.offset + int(size_bytes))

    def array(self, shape: int | tuple[int, ...], dtype: Any) -> RemoteArray:
        """The C-contiguous array that starts here."""
        counts, item = np.broadcast_shapes(shape), np.dtype(dtype)
        strides = tuple(item.itemsize * math.prod(counts[axis + 1 :]) for axis in range(len(counts)))
        return RemoteArray(self, counts, strides, item)


@dataclasses.dataclass(frozen=True)
class RemoteArray:
    """An array in a peer's registered memory, to read, write or accumulate into. Index it with integers, slices and
    `...` to name a part, as in `remote.array(shape, dtype)[:, 0, 1:-1]`."""

    first: RemoteAddress
    shape: tuple[int, ...]
    strides: tuple[int, ...]
    dtype: np.dtype[Any]

    def __getitem__(self, index: Any) -> RemoteArray:
        parts = list(index) if isinstance(index, tuple) else [index]
        gap = next((at for at, part in enumerate(parts) if part is ...), len(parts))
        before, after = parts[:gap], parts[gap + 1 :]
        missing = len(self.shape) - len(before) - len(after)
        if missing < 0:
            raise IndexError(f"too many indices for a remote array of {len(self.shape)} dimensions")
        first, shape, strides = self.first, [], []
        for part, count, stride in zip([*before, *[slice(None)] * missing, *after], self.shape, self.strides):
            if isinstance(part, slice):
                chosen = range(count)[part]
                first += chosen.start * stride if chosen else 0
                shape.append(len(chosen))
                strides.append(chosen.step * stride)
            else:
                first += range(count)[operator.index(part)] * stride
        return RemoteArray(first, tuple(shape), tuple(strides), self.dtype)


class Region:
    """From `Endpoint.register`. It keeps its array alive, and is open to peers until it is closed or dropped."""

    def __init__(self, core: _core.Region):
        self._core = core
        self.remote = RemoteAddress(*core.remote())

    def close(self) -> None:
        """Once this returns, no peer touches the memory."""
        self._core.close()

    def __enter__(self: _Self) -> _Self:
        return self

    def __exit__(self, *_: object) -> None:
        self.close()


class OwnedRegion(Region):
    """From `Endpoint.allocate`. Closing it shuts peers out, and its memory is freed once no view of that is left."""

    def __init__(self, core: _core.Region, like: NDArray[Any]):
        super().__init__(core)
        self._array = np.frombuffer(core.memory(), like.dtype).reshape(like.shape) if like.nbytes else like.copy()

    @property
    def array(self) -> NDArray[Any]:
        """The memory that peers reach."""
        return self._array

    @array.setter
    def array(self, values: Any) -> None:
        """Copies into that memory. `region.array += 1` ends here too, and must not write a second time."""
        if values is not self._array:
            self._array[...] = values
