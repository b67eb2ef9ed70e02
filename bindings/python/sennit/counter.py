"""Counting operations and remote accesses."""

from __future__ import annotations

from . import _core
from ._loop import change_of, seconds
from .errors import TimedOut


class Counter:
    """From `Endpoint.counter`. Give it to operations as `counter=`, or to `Endpoint.register`."""

    def __init__(self, endpoint: _core.Endpoint):
        self._endpoint, self._core = endpoint, _core.Counter(endpoint)

    @property
    def value(self) -> int:
        """Successes so far."""
        return self._core.value()

    @property
    def errors(self) -> int:
        return self._core.errors()

    def add(self, count: int) -> None:
        self._core.add(count)

    def wait(self, threshold: int, timeout: float | None = None) -> None:
        """Blocks until `value >= threshold`. Raises `TimedOut`, or the error of an operation that was counted."""
        self._core.wait(threshold, seconds(timeout), None)
        self._endpoint.collect()  # Lets go of the buffers of what was counted.

    async def reached(self, threshold: int) -> None:
        """As `wait`, in an event loop."""
        errors_before = self._core.peek_errors()
        while True:
            try:
                self._core.wait(threshold, 0.0, errors_before)
                return self._endpoint.collect()
            except TimedOut:
                pass
            await change_of(self._core.descriptor())


def core_of(counter: Counter | None) -> _core.Counter | None:
    return None if counter is None else counter._core
