"""What the program's objects mean as memory, in the same way for messages, accesses, collectives and checkpoints."""

from __future__ import annotations

from collections.abc import Iterator
from typing import Any

import numpy as np
from numpy.typing import NDArray

from . import _core
from .errors import error_for


def _unmasked(data: Any) -> Any:
    """A mask means nothing to the other side."""
    if np.ma.is_masked(data):
        raise error_for("invalid_argument", "this call would use the masked elements too: give `array.filled(value)`")
    return data


def _pieces_of(value: Any, dimensions: int) -> Iterator[Any]:
    """The arrays and scalars of which NumPy has made so many dimensions. Floats are left out, since they stay whole."""
    if dimensions == 0 or hasattr(value, "__array__") or not hasattr(value, "__len__") or view_of(value) is not None:
        yield value
    elif set(map(type, value)) != {float}:
        for each in value:
            yield from _pieces_of(each, dimensions - 1)


def _is_kept(piece: Any, dtype: np.dtype[Any]) -> bool:
    """Whether it is the same after NumPy has given it the dtype of its whole list."""
    if dtype.kind == "U":
        return not piece.endswith("\0") if isinstance(piece, str) else np.asarray(piece).dtype.kind == "U"
    if dtype.kind not in "fc" or (own := np.asarray(piece)).dtype.kind not in "iu":
        return True
    return bool(own.tolist() == own.astype(dtype).tolist())  # Python compares an integer and a float exactly.


def array_of(data: Any) -> NDArray[Any]:
    """The array over a buffer, or a new one with exactly the elements of a value."""
    if (view := view_of(data)) is not None:
        return view
    array = np.asarray(data)
    if array.dtype.kind == "S":
        raise error_for(
            "invalid_argument", "NumPy would cut the zeros off the ends of these strings: give one buffer of bytes"
        )
    for piece in _pieces_of(data, array.ndim):
        if not _is_kept(_unmasked(piece), array.dtype):
            raise error_for(
                "invalid_argument",
                f"NumPy would change {piece!r} to make it a {array.dtype}: give an array with a dtype",
            )
    return array


def view_of(data: Any) -> NDArray[Any] | None:
    """The array over the memory of a buffer. Anything else, such as a number or a list, is a value and has none."""
    if isinstance(data, np.ndarray):
        return np.asarray(_unmasked(data))
    if isinstance(data, np.void) and data.base is not None:
        return np.asarray(data)  # A record of an array is a view of it.
    if isinstance(data, np.generic) and not isinstance(data, bytes):
        return None
    try:
        memory = memoryview(data)
    except TypeError:
        _core.refuse_device_array(data)
        return None
    return np.asarray(memory)


def typed(data: Any) -> NDArray[Any] | None:
    """An array with the dtype and the shape of a buffer or a NumPy scalar, or None for mere bytes."""
    if isinstance(data, (np.ndarray, np.generic)):
        return np.asarray(data)
    view = view_of(data)
    return None if view is None or view.dtype in (np.dtype("u1"), np.dtype("S1")) else view


def _fields_of(dtype: np.dtype[Any]) -> list[np.dtype[Any]]:
    return [dtype[name] for name in dtype.names or ()]


def _is_within(record: np.dtype[Any], whole: np.dtype[Any]) -> bool:
    return record == whole or any(_is_within(record, field.base) for field in _fields_of(whole))


def _dtypes_behind(data: Any) -> Iterator[np.dtype[Any]]:
    """Those of an array, and of all that it is a view of. The owner's is the last."""
    while isinstance(data, (memoryview, np.ndarray, np.void)):
        if isinstance(data, memoryview):
            data = data.obj
        else:
            yield data.dtype
            data = data.base


def whole_records(data: Any) -> Any:
    """For data whose records overwrite others. NumPy shows the fields that a view leaves out as gaps, which the library
    would move too. Gaps are known to be padding if `align=True` has made them, or if the memory's owner has them."""
    if (type(data) is np.ndarray and data.dtype.names is None) or type(data) is bytearray:
        return data
    dtypes = list(_dtypes_behind(data))
    if not dtypes or (record := dtypes[0]).names is None:
        return data
    has_gaps = sum(field.itemsize for field in _fields_of(record)) < record.itemsize
    if has_gaps and record.alignment == 1 and not _is_within(record, dtypes[-1]):
        raise error_for(
            "invalid_argument",
            f"a view of the fields {', '.join(record.names)} would overwrite the others too: move one at a time",
        )
    return data
