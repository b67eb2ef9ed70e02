"""Which shapes may be filled from each other.

One shape *fits* another if it merely runs some of the other's dimensions together, as a flat buffer does with all of
them. So 2 x 3 x 4 fits 6 x 4 and 24. But 2 x 3 does not fit 3 x 2: its rows would be cut apart."""

from __future__ import annotations

import functools
import itertools
import math
import operator
import zlib

from .errors import error_for

Shape = tuple[int, ...]


@functools.lru_cache(maxsize=1024)
def row_sizes(shape: Shape) -> frozenset[int]:
    """The elements in a row, a plane and so on, without the single element and the whole. A flat array has none."""
    sizes = list(itertools.accumulate(reversed(shape), operator.mul))
    return frozenset(size for size in sizes if 1 < size < sizes[-1])


def require_fit(input: Shape, output: Shape, block: int | None = None) -> None:
    """`block` is the number of elements that go from this rank to itself. By default that is all of the smaller array.
    A dimension that only counts such blocks may come and go."""
    if input == output:
        return
    block = min(math.prod(input), math.prod(output)) if block is None else block
    ours, theirs = ({size for size in row_sizes(shape) if block == 0 or size % block} for shape in (input, output))
    if not (ours <= theirs or theirs <= ours):
        raise error_for(
            "invalid_argument",
            f"the rows of an input of shape {list(input)} do not fit an output of "
            f"shape {list(output)}: reshape one of them",
        )


@functools.lru_cache(maxsize=1024)
def identity_of(shape: Shape, has_own_rows: bool = False) -> int:
    """A hash for ranks to compare beside their numbers of elements. It leaves out dimensions of 1, and the number of
    rows, which may be the rank's own. It is 0 for a flat array, as in the other languages."""
    lengths = [each for each in shape[1:] if each != 1] if has_own_rows else [each for each in shape if each != 1][1:]
    return zlib.crc32(str(lengths).encode()) | 1 if lengths and (has_own_rows or 0 not in shape) else 0
