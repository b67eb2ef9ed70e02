"""Counting operations and remote accesses."""

from __future__ import annotations

import asyncio

from . import _core
from ._loop import change_of, seconds, task_number
from .errors import error_for


class Counter:
    """From `Endpoint.counter`. Give it to operations as `counter=`, or to `Endpoint.register`."""

    def __init__(self, endpoint: _core.Endpoint):
        self._endpoint, self._core = endpoint, _core.Counter(endpoint)

    @property
    def value(self) -> int:
        """Successes so far."""
        return self._core.value(self._endpoint, task_number())

    @property
    def errors(self) -> int:
        return self._core.errors(self._endpoint, task_number())

    def add(self, count: int) -> None:
        self._core.add(count)

    def wait(self, threshold: int, timeout: float | None = None) -> None:
        """Blocks until `value >= threshold`. Raises `TimedOut`, or the error of an operation that was counted."""
        if not self._core.wait(self._endpoint, threshold, seconds(timeout), self._core.errors_seen(), task_number(), 0):
            raise error_for("timed_out", f"the counter has not reached {threshold} after {timeout} s")
        self._endpoint.collect()  # Lets go of the buffers of what was counted.

    async def reached(self, threshold: int) -> None:
        """As `wait`, in an event loop."""
        errors_before, loop = self._core.errors_seen(), id(asyncio.get_running_loop())
        while not self._core.wait(self._endpoint, threshold, 0.0, errors_before, task_number(), loop):
            await change_of(self._core.descriptor())
        self._core.add(0)  # That look has cleared the descriptor, on which other tasks may sleep.
        self._endpoint.collect()


def core_of(counter: Counter | None) -> _core.Counter | None:
    return None if counter is None else counter._core
