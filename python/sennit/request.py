"""Waiting for an operation, by blocking or in an event loop."""

from __future__ import annotations

import asyncio
import contextlib
from typing import Any, Callable, Coroutine, Generator, TypeVar

from . import _core
from ._loop import seconds, watching
from .errors import Error, error_for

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


class Receive(Request[T]):
    """A request that takes a message, and so must not swallow one when nobody is left to look at it.

    It is withdrawn when the last task that awaits it is cancelled, or when it is dropped after a `wait` gave up. If it
    has matched by then, its message is put back for the next receive. Waiting for it again posts it again.
    """

    def __init__(self, endpoint: _core.Endpoint, core: _core.Request, post_again: Callable[[], _core.Request],
                 buffer: Any = None):
        super().__init__(endpoint, core)
        self._post_again, self._buffer = post_again, buffer
        self._waiters = 0
        self._settled = False  # the application has its result, or has canceled it
        self._given_up = self._withdrawn = False

    def done(self) -> bool:
        self._resume()
        return super().done()

    def wait(self, timeout: float | None = None) -> T:
        self._resume()
        self._given_up = True
        self._waiters += 1
        try:
            return super().wait(timeout)
        finally:
            self._waiters -= 1

    def cancel(self) -> bool:
        self._resume()
        canceled = super().cancel()
        self._settled |= canceled
        return canceled

    def __del__(self) -> None:
        if self._given_up and not self._settled and not self._withdrawn:
            with contextlib.suppress(Error):
                if not super().cancel():
                    self._endpoint.wait(self._core, seconds(None))
                    self._put_back()

    async def _wait_in_loop(self, thrown: BaseException | None = None) -> T:
        self._resume()
        self._waiters += 1
        try:
            return await super()._wait_in_loop(thrown)
        except asyncio.CancelledError:
            if self._waiters == 1 and not self._settled:
                await self._withdraw()
            raise
        finally:
            self._waiters -= 1

    async def _withdraw(self) -> None:
        if not super().cancel():
            # The message is still landing in the buffer, which the caller will take to be its own again.
            while self._core.completion is None:
                with contextlib.suppress(asyncio.CancelledError):
                    await self._end()
            if self._waiters > 1 or self._settled or not self._put_back():
                return
        self._withdrawn = True

    def _put_back(self) -> bool:
        completion = self._core.completion
        if completion is None or not completion.ok:
            return False
        self._endpoint.put_back(self._core, self._buffer)
        return True

    def _resume(self) -> None:
        if self._withdrawn:
            self._core, self._withdrawn = self._post_again(), False

    def _result(self) -> Any:
        self._settled = True
        return super()._result()


class ClaimingPeek(Receive[T]):
    """A claim cannot be undone, so one that nobody saw is received and then put back like any message."""

    def _put_back(self) -> bool:
        claimed = self._core.completion
        if claimed is None or not claimed.ok:
            return False
        buffer = bytearray(claimed.message_size)
        received = self._endpoint.receive_claimed(claimed, buffer)
        self._endpoint.wait(received, seconds(None))
        if received.completion is not None and received.completion.ok:
            self._endpoint.put_back(received, buffer)
        return True
