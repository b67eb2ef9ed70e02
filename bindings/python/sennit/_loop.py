"""Sleeping in an asyncio event loop on the library's descriptors, each of which several tasks may share."""

from __future__ import annotations

import asyncio
import contextlib
from typing import Callable, Iterator

# Another thread may clear a descriptor before the loop has seen it, so `change_of` also wakes this often.
_RECHECK_SECONDS = 0.1

_watchers: dict[tuple[asyncio.AbstractEventLoop, int], dict[Callable[[], object], int]] = {}


def seconds(timeout: float | None) -> float:
    """A timeout as the core takes it."""
    return -1.0 if timeout is None else max(timeout, 0.0)


def _call_each(callbacks: dict[Callable[[], object], int]) -> None:
    for callback in list(callbacks):
        callback()


@contextlib.contextmanager
def watching(descriptor: int, callback: Callable[[], object]) -> Iterator[None]:
    """Meanwhile the running loop calls back whenever the descriptor is readable. Equal callbacks count as one."""
    loop = asyncio.get_running_loop()
    users = _watchers.setdefault((loop, descriptor), {})
    if not users:
        loop.add_reader(descriptor, _call_each, users)
    users[callback] = users.get(callback, 0) + 1
    try:
        yield
    finally:
        users[callback] -= 1
        if not users[callback]:
            del users[callback]
        if not users:
            del _watchers[loop, descriptor]
            loop.remove_reader(descriptor)


async def change_of(descriptor: int) -> None:
    """Returns once the descriptor is readable, and sometimes sooner."""
    changed = asyncio.Event()
    timer = asyncio.get_running_loop().call_later(_RECHECK_SECONDS, changed.set)
    try:
        with watching(descriptor, changed.set):
            await changed.wait()
    finally:
        timer.cancel()
