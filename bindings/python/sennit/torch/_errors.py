"""Programs that use torch catch `RuntimeError`, so the back end's errors are that as well as Sennit's own."""

from __future__ import annotations

import functools

from ..errors import Error


@functools.cache
def _also_runtime_error(kind: type) -> type[Error]:
    if RuntimeError in kind.__mro__:
        return kind
    return type(kind.__name__, (kind, RuntimeError), {"__module__": "sennit"})


def for_torch(error: Error, call: str = "", remark: str = "") -> Error:
    """A copy without a traceback, which would keep the caller's frames alive."""
    kind: type = type(error)
    copy = _also_runtime_error(kind)(f"{call and f'sennit: {call} failed: '}{error}{remark}")
    vars(copy).update(vars(error))
    return copy
