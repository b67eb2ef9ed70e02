"""Sleeping in an asyncio event loop on the library's descriptors, each of which several tasks may share."""

from __future__ import annotations

import asyncio
import contextlib
import itertools
import weakref
from collections import deque
from collections.abc import Callable, Iterator
from typing import Any

from . import _core

# Another thread may clear a descriptor before the loop has seen it, so `change_of` also wakes this often.
_RECHECK_SECONDS = 0.1

_watchers: dict[tuple[asyncio.AbstractEventLoop, int], dict[Callable[[], object], int]] = {}


def seconds(timeout: float | None) -> float:
    """A timeout as the core takes it."""
    return -1.0 if timeout is None else max(timeout, 0.0)


def running_task() -> asyncio.Task[Any] | None:
    loop = asyncio._get_running_loop()
    return None if loop is None else asyncio.current_task(loop)


def task_number() -> int:
    """Stands for the running task, or is 0. Its name helps, since a new task often gets the memory of the last."""
    task = running_task()
    return 0 if task is None else abs(hash((id(task), task.get_name())))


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


class _Sleepers:
    """One loop's tasks that wait for requests. Whichever thread takes a completion rings the alarm, and the loop does
    the rest."""

    def __init__(self) -> None:
        self.alarm = _core.Alarm()
        self.futures: dict[int, asyncio.Future[None]] = {}

    def wake(self) -> None:
        while (token := self.alarm.first()) is not None:
            if (future := self.futures.get(token)) is not None and not future.done():
                future.set_result(None)
            self.alarm.pop()


_sleepers: weakref.WeakKeyDictionary[asyncio.AbstractEventLoop, _Sleepers] = weakref.WeakKeyDictionary()
_tokens = itertools.count()


@contextlib.contextmanager
def change_in(request: _core.Request) -> Iterator[asyncio.Future[None]]:
    """A future of the running loop, which ends once the request is worth another look."""
    loop, token = asyncio.get_running_loop(), next(_tokens)
    if (sleepers := _sleepers.get(loop)) is None:
        sleepers = _sleepers[loop] = _Sleepers()
    try:
        sleepers.futures[token] = loop.create_future()
        request.subscribe(sleepers.alarm, token)
        with watching(sleepers.alarm.descriptor(), sleepers.wake):
            yield sleepers.futures[token]
    finally:
        request.unsubscribe(token)
        sleepers.futures.pop(token, None)


_lines: dict[tuple[asyncio.AbstractEventLoop, _core.Endpoint], deque[asyncio.Future[None]]] = {}


async def in_line(endpoint: _core.Endpoint, must_wait: Callable[[], bool]) -> None:
    """Waits for something that takes a few turns of the loop. Only the first task in the endpoint's line is awake."""
    loop = asyncio.get_running_loop()
    line, turn = _lines.setdefault((loop, endpoint), deque()), loop.create_future()
    try:
        line.append(turn)
        if line[0] is not turn:
            await turn
        while must_wait():
            await asyncio.sleep(0)
    finally:
        line.remove(turn)
        if not line:
            del _lines[loop, endpoint]
        elif not line[0].done() and not loop.is_closed():
            line[0].set_result(None)


async def soon(changed: asyncio.Future[None]) -> None:
    """Returns once the future has ended, and sometimes sooner."""

    def wake() -> None:
        if not changed.done():
            changed.set_result(None)

    timer = asyncio.get_running_loop().call_later(_RECHECK_SECONDS, wake)
    try:
        await changed
    finally:
        timer.cancel()


async def change_of(descriptor: int) -> None:
    """Returns once the descriptor is readable, and sometimes sooner."""
    changed = asyncio.Event()
    timer = asyncio.get_running_loop().call_later(_RECHECK_SECONDS, changed.set)
    try:
        with watching(descriptor, changed.set):
            await changed.wait()
    finally:
        timer.cancel()
