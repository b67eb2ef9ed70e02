"""Waiting for an operation, by blocking or in an event loop."""

from __future__ import annotations

import asyncio
from typing import Any, Coroutine, Generator, TypeVar

from . import _core
from ._loop import seconds, watching
from .errors import error_for

T = TypeVar("T")


class Request(Coroutine[Any, Any, T]):
    """An operation under way. Its buffer is kept alive until it ends, even if the request is dropped.

    `wait()` and `await` give its result, which for most is a `Completion`, or raise its `Error`. A send, read, write or
    atomic goes on when whoever waits for it gives up.
    """

    def __init__(self, endpoint: _core.Endpoint, core: _core.Request, fetched: Any = None):
        self._endpoint, self._core, self._fetched = endpoint, core, fetched
        self._tasks: dict[object, Generator[Any, Any, T]] = {}

    def done(self) -> bool:
        """Whether it has ended. Does not block."""
        return self._endpoint.wait(self._core, 0.0)

    def wait(self, timeout: float | None = None) -> T:
        """Blocks without the GIL. After `TimedOut` or Ctrl-C the operation goes on, and can be waited for again."""
        if not self._endpoint.wait(self._core, seconds(timeout)):
            raise error_for("timed_out", f"the operation has not ended after {timeout} s")
        return self._result()

    def cancel(self) -> bool:
        """Ends a receive that has not matched yet with `Canceled`. Returns whether it did."""
        return self._endpoint.cancel(self._core)

    def __await__(self) -> Generator[Any, Any, T]:
        return self._wait_in_loop().__await__()

    # With these three, asyncio runs a request as a task itself. It would otherwise wrap it in a coroutine, and a task
    # that was cancelled before its first step would never reach the request.

    def send(self, value: Any) -> Any:
        return self._step(None)

    def throw(self, error: Any, *_: Any) -> Any:  # type: ignore[override]
        return self._step(error)

    def close(self) -> None:
        self._tasks.clear()

    def _step(self, error: BaseException | None) -> Any:
        task = asyncio.current_task()
        steps = self._tasks.pop(task, None)
        if steps is None:
            steps, error = self._wait_in_loop(error).__await__(), None
        awaited = steps.send(None) if error is None else steps.throw(error)
        self._tasks[task] = steps
        return awaited

    async def _wait_in_loop(self, thrown: BaseException | None = None) -> T:
        if thrown is not None:
            raise thrown
        await self._end()
        return self._result()

    async def _end(self) -> None:
        loop = asyncio.get_running_loop()
        core, ended = self._core, asyncio.Event()
        self._endpoint.drain()

        def wake() -> None:  # called by whichever thread takes the completion
            loop.call_soon_threadsafe(ended.set)

        core.callbacks.append(wake)
        try:
            if core.completion is None:
                with watching(self._endpoint.descriptor(), self._endpoint.drain):
                    await ended.wait()
        finally:
            core.callbacks.remove(wake)

    def _result(self) -> Any:
        completion = self._core.completion
        assert completion is not None
        if completion.ok:
            return completion if self._fetched is None else self._fetched[()]
        if completion.code == "no_message":
            return None
        raise error_for(completion.code, str(completion), completion.failed_rank, completion)
