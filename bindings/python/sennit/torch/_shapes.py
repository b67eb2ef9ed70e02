"""Which shapes may be filled from each other, and the few bits in which a tensor's dtype and shape travel with its
data.

One shape *fits* another if it merely runs some of the other's dimensions together, as a flat buffer does with all of
them. So 2 x 3 x 4 fits 6 x 4 and 24. But 2 x 3 does not fit 3 x 2: its rows would be cut apart."""

from __future__ import annotations

import functools
import itertools
import operator
import zlib
from collections.abc import Sequence

from torch import Tensor

from ..errors import error_for
from ._tensors import DTYPES

_DTYPE_LIST = list(DTYPES)
_DTYPE_BITS = 8
# A description has one bit for each remainder of a row's size by this prime. No two powers of two below 2^52 share one.
_ROW_BITS = 53


@functools.lru_cache(maxsize=1024)
def _row_sizes(shape: tuple[int, ...]) -> frozenset[int]:
    """The elements in a row, a plane and so on, without the single element and the whole. A flat tensor has none."""
    sizes = list(itertools.accumulate(reversed(shape), operator.mul))
    return frozenset(size for size in sizes if 1 < size < sizes[-1])


def require_fit(input: Tensor, output: Tensor, block: int | None = None) -> None:
    """`block` is the number of elements that go from this rank to itself. By default that is all of the smaller tensor.
    A dimension that only counts such blocks may come and go."""
    if input.shape == output.shape:
        return
    block = min(input.numel(), output.numel()) if block is None else block
    ours, theirs = (
        {size for size in _row_sizes(tensor.shape) if block == 0 or size % block} for tensor in (input, output)
    )
    if not (ours <= theirs or theirs <= ours):
        raise error_for(
            "invalid_argument",
            f"the rows of an input of shape {list(input.shape)} do not fit an output of "
            f"shape {list(output.shape)}: reshape one of them",
        )


def identity_of(tensors: Sequence[Tensor]) -> int:
    """A hash of the shapes, without dimensions of 1, for the ranks of a reduction to compare. It is 0 for one flat
    tensor."""
    if len(tensors) == 1 and not _row_sizes(tensors[0].shape):
        return 0
    shapes = [[length for length in tensor.shape if length != 1] for tensor in tensors if tensor.numel()]
    return zlib.crc32(str(shapes).encode()) | 1


def _row_bits(tensor: Tensor) -> int:
    return sum({1 << size % _ROW_BITS for size in _row_sizes(tensor.shape)})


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
