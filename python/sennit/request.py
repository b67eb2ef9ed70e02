"""Waiting for an operation, by blocking or in an event loop."""

import asyncio
import collections
import contextlib

from .errors import error_for

_awaiting = collections.Counter()  # how many tasks wait, by event loop and job


def seconds(timeout):
    """A timeout as the core takes it."""
    return -1.0 if timeout is None else max(timeout, 0.0)


@contextlib.contextmanager
def _watched(loop, job):
    """While any task waits, the loop sleeps on the job's completion queue too."""
    key = loop, job
    if not _awaiting[key]:
        loop.add_reader(job.descriptor(), job.drain)
    _awaiting[key] += 1
    try:
        yield
    finally:
        _awaiting[key] -= 1
        if not _awaiting[key]:
            del _awaiting[key]
            loop.remove_reader(job.descriptor())


class Request:
    """An operation under way. Its buffer is kept alive until it ends, even if the request is dropped.

    `wait()` and `await` give its `Completion`, or a fetching atomic's old values, or raise its `Error`.
    """

    __slots__ = ("_job", "_core", "_fetched")

    def __init__(self, job, core, fetched=None):
        self._job, self._core, self._fetched = job, core, fetched

    def done(self):
        """Whether it has ended. Does not block."""
        return self._job.wait(self._core, 0.0)

    def wait(self, timeout=None):
        """Blocks without the GIL. After `TimedOut` or Ctrl-C the operation goes on, and can be waited for again."""
        if not self._job.wait(self._core, seconds(timeout)):
            raise error_for("timed_out", f"the operation has not ended after {timeout} s")
        return self._result()

    def cancel(self):
        """Ends a receive that has not matched yet with `Canceled`. Returns whether it did."""
        return self._job.cancel(self._core)

    def __await__(self):
        return self._wait_in_loop().__await__()

    async def _wait_in_loop(self):
        loop = asyncio.get_running_loop()
        ended = asyncio.Event()
        self._job.drain()

        def wake():  # called by whichever thread takes the completion
            loop.call_soon_threadsafe(ended.set)

        self._core.callbacks.append(wake)
        try:
            if self._core.completion is None:
                with _watched(loop, self._job):
                    await ended.wait()
        finally:
            self._core.callbacks.remove(wake)
        return self._result()

    def _result(self):
        completion = self._core.completion
        if not completion.ok:
            raise error_for(completion.code, str(completion), completion)
        return completion if self._fetched is None else self._fetched[()]
