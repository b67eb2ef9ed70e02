"""The few bits in which a tensor's dtype and shape travel with its data."""

from __future__ import annotations

import zlib
from collections.abc import Sequence

import numpy as np
from torch import Tensor

from .._shapes import row_sizes
from ..errors import error_for
from ._tensors import DTYPES, Flat

_DTYPE_LIST = list(DTYPES)
_DTYPE_BITS = 8
# A description has one bit for each remainder of a row's size by this prime. No two powers of two below 2^52 share one.
_ROW_BITS = 53


def identity_of(tensors: Sequence[Tensor]) -> int:
    """A hash of the shapes, without dimensions of 1, for the ranks of a collective to compare. It is 0 for one flat
    tensor."""
    if len(tensors) == 1 and not row_sizes(tensors[0].shape):
        return 0
    shapes = [[length for length in tensor.shape if length != 1] for tensor in tensors if tensor.numel()]
    return zlib.crc32(str(shapes).encode()) | 1


def _row_bits(tensor: Tensor) -> int:
    return sum({1 << size % _ROW_BITS for size in row_sizes(tensor.shape)})


def describe(tensor: Tensor) -> int:
    """The immediate data of the message that carries this tensor."""
    return _row_bits(tensor) << _DTYPE_BITS | _DTYPE_LIST.index(tensor.dtype)


def require_described(tensor: Tensor, description: int, sender: int) -> None:
    """Raises unless the tensor may take the message that came with this description."""
    theirs, number = divmod(description, 1 << _DTYPE_BITS)
    if _DTYPE_LIST[number] is not tensor.dtype:
        raise error_for(
            "invalid_argument", f"rank {sender} sent {_DTYPE_LIST[number]}, and the tensor is {tensor.dtype}"
        )
    ours = _row_bits(tensor)
    if ours & theirs not in (ours, theirs):
        raise error_for("invalid_argument", f"rank {sender} sent rows that do not fit the shape {list(tensor.shape)}")


class Described(Flat):
    """The tensor of a broadcast. `description` is to be given the root's."""

    __slots__ = ("description", "_root")

    def __init__(self, tensors: Sequence[Tensor], root: int, is_root: bool):
        super().__init__(tensors, read=is_root)
        self.description, self._root, self.is_written = np.array([describe(tensors[0])], np.uint64), root, not is_root

    def write_back(self) -> None:
        require_described(self.tensors[0], self.description.item(), self._root)
        super().write_back()
