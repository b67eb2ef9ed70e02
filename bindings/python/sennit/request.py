"""Waiting for an operation, by blocking or in an event loop."""

from __future__ import annotations

import asyncio
import contextlib
import time
import weakref
from collections.abc import Callable, Coroutine, Generator
from typing import Any, TypeVar

from . import _core
from ._loop import change_in, in_line, running_task, seconds, soon, watching
from .errors import Overtaken, Truncated, error_for

T = TypeVar("T")


class Request(Coroutine[Any, Any, T]):
    """An operation under way. Its buffer is kept alive until it ends, even if the request is dropped.

    `wait()` and `await` give its result, which for most is a `Completion`, or raise its `Error`. A send, read, write or
    atomic goes on when whoever waits for it gives up. A receive is withdrawn then: see `Endpoint.receive`.
    """

    def __init__(self, endpoint: _core.Endpoint, core: _core.Request, fetched: Any = None):
        self._endpoint, self._core, self._fetched = endpoint, core, fetched
        self._tasks: dict[object, Generator[Any, Any, T]] = {}

    def done(self) -> bool:
        """Whether it has ended. Does not block, and withdraws nothing."""
        return self._core.done

    def wait(self, timeout: float | None = None) -> T:
        """Blocks without the GIL. After `TimedOut` or Ctrl-C it can be waited for again."""
        if self._core.wait(seconds(timeout)):
            return self._result()
        raise error_for("timed_out", f"the operation has not ended after {timeout} s")

    def cancel(self) -> bool:
        """Ends a watch, or a receive that has not matched yet, with `Canceled`. Returns whether it did."""
        return self._core.cancel()

    def __await__(self) -> Generator[Any, Any, T]:
        return self._wait_in_loop().__await__()

    # With these three, asyncio runs a request as a task itself. It would otherwise wrap it in a coroutine, and a task
    # that was cancelled before its first step would never reach the request.

    def send(self, value: Any) -> Any:
        return self._step(None)

    def throw(self, error: Any, *_: Any) -> Any:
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
        self._core.resume()
        loop = id(asyncio.get_running_loop())
        await self._until(lambda: self._core.look(loop))

    async def _until(self, over: Callable[[], bool]) -> None:
        self._endpoint.drain()
        loop = id(asyncio.get_running_loop())
        while not over():
            if self._core.is_behind_transit(loop):
                await in_line(self._endpoint, lambda: self._core.is_behind_transit(loop))
                continue
            with change_in(self._core) as changed:
                if over():  # Another thread may have taken the completion meanwhile.
                    return
                with watching(self._endpoint.descriptor(), self._endpoint.drain):
                    await (soon(changed) if self._core.is_delayed() else changed)

    def _result(self) -> T:
        completion = self._core.completion
        assert completion is not None
        if completion.ok:
            return completion if self._fetched is None else self._fetched[()]  # type: ignore[no-any-return]
        if completion.code == "no_message":
            return None  # type: ignore[return-value]
        raise error_for(completion.code, str(completion), completion.failed_rank, completion)


_posted: weakref.WeakKeyDictionary[asyncio.Task[Any], dict[int, weakref.ref[_core.Request]]] = (
    weakref.WeakKeyDictionary()
)


def _expect_wait(task: asyncio.Task[Any], request: _core.Request) -> None:
    """Times `stop_expecting_wait`, once for all that a task posts in one step. That may never end, as in a notebook."""

    def stop() -> None:
        for each in filter(None, (reference() for reference in list(requests.values()))):
            each.stop_expecting_wait()

    if task not in _posted:
        _posted[task] = {}
        task.get_loop().call_soon(_posted.pop, task)
        task.get_loop().call_later(0, stop)  # A timer runs after a new task's first step.
    requests = _posted[task]
    # Not a `WeakSet`: its callback is Python code, in which a signal's handler may run and lose what it raises.
    # A new request mostly gets the memory of one that has gone, and so replaces its entry.
    requests[id(request)] = weakref.ref(request)


class Receive(Request[T]):
    """A request that takes something that has arrived, and so must leave it for the next if its waiter gives up.

    A signal's handler may raise at any call, so no call comes after the step that makes the result the program's.
    """

    def __init__(self, endpoint: _core.Endpoint, core: _core.Request):
        Request.__init__(self, endpoint, core)  # `super()` is slow, here and in `wait`.
        if (task := running_task()) is not None:
            _expect_wait(task, core)

    def wait(self, timeout: float | None = None) -> T:
        has_result = False
        try:
            self._core.begin_wait()
            result = Request.wait(self, timeout)
            has_result = True
            return result
        except (Truncated, Overtaken):
            has_result = True
            raise
        finally:
            self._core.wait_has_result = has_result

    def close(self) -> None:
        """Withdraws it, unless the program has had its result."""
        super().close()
        self._core.close()

    async def _end(self) -> None:
        await super()._end()
        if (task := asyncio.current_task()) is not None and task.get_coro() is self:
            # The next turn runs the task's callbacks, and the one after that runs whoever they wake.
            loop = task.get_loop()
            loop.call_soon(loop.call_soon, self._core.begin_transit(id(loop)).end)

    async def _wait_in_loop(self, thrown: BaseException | None = None) -> T:
        core = self._core
        try:
            try:
                core.begin_wait()
                result = await super()._wait_in_loop(thrown)
            except asyncio.CancelledError:
                if (answers := core.ask_holders()) is not None:
                    with contextlib.suppress(asyncio.TimeoutError):
                        await asyncio.wait_for(Request(self._endpoint, answers)._end(), _core.LONGEST_WAIT_FOR_HOLDERS)
                raise
        except (Truncated, Overtaken):
            core.wait_has_result = True
            raise
        except GeneratorExit:
            core.end_wait()
            raise
        except asyncio.CancelledError:
            core.end_wait()
            while core.is_landing():
                with contextlib.suppress(
                    asyncio.CancelledError
                ):  # The caller will take the buffer to be its own again.
                    await self._until(lambda: not core.is_landing())
            # Were this task to post again at once, it would follow the one that has its message now, which may be about
            # to be cancelled too. Tasks with short timeouts would hand a message round for ever, and none see it.
            deadline = time.monotonic() + _core.LONGEST_WAIT_FOR_HOLDERS
            while core.is_passed_around() and time.monotonic() < deadline:
                await asyncio.sleep(0)
            raise
        except BaseException:
            core.wait_has_result = False
            raise
        core.wait_has_result = True
        return result
