"""What the program's objects mean as memory, in the same way for messages, accesses, collectives and checkpoints."""

from __future__ import annotations

from typing import Any, TypeVar

import numpy as np
from numpy.typing import NDArray

from . import _core
from .errors import error_for

_T = TypeVar("_T")


def unmasked(data: _T) -> _T:
    """For data that is to be combined with other data, to which a mask means nothing."""
    if np.ma.is_masked(data):
        raise error_for("invalid_argument", "this call would use the masked elements too: give `array.filled(value)`")
    return data


def view_of(data: Any) -> NDArray[Any] | None:
    """The array over the memory of a buffer. Anything else, such as a number or a list, is a value and has none."""
    if isinstance(data, np.ndarray):
        return np.asarray(unmasked(data))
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


def whole_records(data: Any) -> Any:
    """For data whose records overwrite others. NumPy shows the fields that a view leaves out as padding, which the
    library would move too."""
    if not isinstance(data, np.ndarray) or data.dtype.names is None or not isinstance(data.base, np.ndarray):
        return data
    has_gaps = sum(field.itemsize for field in _fields_of(data.dtype)) < data.dtype.itemsize
    if has_gaps and data.base.dtype.names is not None and not _is_within(data.dtype, data.base.dtype):
        raise error_for(
            "invalid_argument",
            f"a view of the fields {', '.join(data.dtype.names)} would overwrite the others too: move one at a time",
        )
    return data
