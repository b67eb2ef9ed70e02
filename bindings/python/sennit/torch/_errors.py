"""Programs that use torch catch `RuntimeError`, so the back end's errors are that as well as Sennit's own."""

from __future__ import annotations

import functools

from ..errors import Error

UNEVEN_ROUNDS = """all ranks must make the same rounds of the state's loop, but {}. Give it the same arguments \
everywhere, and let no `break` depend on what differs between ranks, such as a loss or a clock's time"""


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
