"""Receives, which must not swallow a message when nobody is left to look at it.

A receive is *withdrawn* by cancelling it or, if it has matched, by having the library take its message back. Nothing
here keeps or matches a message. That happens when

- the last task that awaits it is cancelled;
- it is *unattended*, because the last look at it found nothing, and it is dropped;
- it is unattended, and a new receive is about to overwrite its buffer.
"""

from __future__ import annotations

import asyncio
import contextlib
import threading
import weakref
from typing import Any, Callable, Hashable, TypeVar

from . import _core
from ._loop import seconds
from .errors import Error, error_for
from .request import Request

T = TypeVar("T")

Unattended = dict[Hashable, "weakref.ref[Receive[Any]]"]
"""An endpoint's unattended receives: the latest for each start of a buffer, and for each source, tag and mask."""


class Receive(Request[T]):
    """`post` starts the operation, and starts it again if it is waited for after it was withdrawn."""

    _waiters = 0
    _settled = False  # The application has its result, or has canceled it.
    _withdrawn = False
    _keys: tuple[Hashable, ...] | None = None  # Its entries in `_unattended`, once it is unattended.
    _repeats: weakref.WeakValueDictionary[int, Receive[Any]] | None = None  # The same call, made since then.
    _being_moved: threading.Lock | None = None  # Of a repeat. Held while it makes way for an earlier message.

    def __init__(self, endpoint: _core.Endpoint, post: Callable[[], _core.Request], buffer: Any = None,
                 unattended: Unattended | None = None, call: Hashable = None):
        self._post, self._buffer, self._unattended, self._call = post, buffer, unattended, call
        earlier = None
        if unattended:
            if (holder := self._find(_core.start_of(buffer))) is not None:
                holder._withdraw_now()
            earlier = self._find(call)
        super().__init__(endpoint, post())
        if earlier is not None and earlier._repeats is not None:
            self._being_moved = threading.Lock()
            earlier._repeats[id(self)] = self

    def done(self) -> bool:
        self._begin_waiting()
        try:
            ended = super().done()
            self._settled |= ended
            return ended
        finally:
            self._end_waiting()

    def wait(self, timeout: float | None = None) -> T:
        self._begin_waiting()
        try:
            return super().wait(timeout)
        finally:
            self._end_waiting()

    def cancel(self) -> bool:
        if self._withdrawn:
            self._post = _refuse_as_canceled
            return True
        self._begin_waiting()
        try:
            canceled = super().cancel()
            self._settled |= canceled
            return canceled
        finally:
            self._end_waiting()

    def __del__(self) -> None:
        if self._keys is not None:
            with contextlib.suppress(Error):
                self._withdraw_now()
            self._leave_table()

    async def _wait_in_loop(self, thrown: BaseException | None = None) -> T:
        self._begin_waiting()
        try:
            return await super()._wait_in_loop(thrown)
        except asyncio.CancelledError:
            if self._waiters == 1 and not self._settled:
                await self._withdraw()
            raise
        finally:
            self._end_waiting()

    def _result(self) -> Any:
        self._settled = True
        return super()._result()

    def _begin_waiting(self) -> None:
        if self._being_moved is None:
            self._waiters += 1
        else:
            with self._being_moved:
                self._waiters += 1
        if self._withdrawn:
            try:
                self._post_again()
            except BaseException:
                self._waiters -= 1
                raise

    def _end_waiting(self) -> None:
        self._waiters -= 1
        if self._settled or self._withdrawn:
            if self._keys is not None:
                self._leave_table()
        elif self._keys is None:
            self._keys, self._repeats = (), weakref.WeakValueDictionary()
            if self._unattended is not None:
                self._keys = tuple(key for key in (_core.start_of(self._buffer), self._call) if key)
                self._unattended.update(dict.fromkeys(self._keys, weakref.ref(self)))

    def _find(self, key: Hashable) -> Receive[Any] | None:
        entry = self._unattended.get(key) if self._unattended else None
        return None if entry is None else entry()

    def _leave_table(self) -> None:
        keys, self._keys, self._repeats = self._keys or (), None, None
        for key in keys:
            if self._unattended is not None and self._find(key) in (self, None):
                self._unattended.pop(key, None)

    def _post_again(self) -> None:
        if not self._endpoint.is_of_this_epoch(self._core):
            raise error_for("revoked", "the receive belongs to an epoch that has ended")
        self._core, self._withdrawn = self._post(), False

    async def _withdraw(self) -> None:
        if self._endpoint.cancel(self._core):
            self._withdrawn = True
            return
        # The message is still landing in the buffer, which the caller will take to be its own again.
        while self._core.completion is None:
            with contextlib.suppress(asyncio.CancelledError):
                await self._end()
        if self._waiters == 1 and not self._settled:
            self._put_back_ahead_of_repeats()

    def _withdraw_now(self) -> None:
        if self._waiters or self._settled or self._withdrawn:
            return
        if self._endpoint.cancel(self._core):
            self._withdrawn = True
        else:
            self._endpoint.wait(self._core, seconds(None))
            self._put_back_ahead_of_repeats()

    def _put_back_ahead_of_repeats(self) -> None:
        """In `request = endpoint.receive(...)` the new receive is posted, and may match, before the old one is dropped."""
        completion = self._core.completion
        if completion is None or not completion.ok or not self._endpoint.is_of_this_epoch(self._core):
            return
        with contextlib.ExitStack() as moving:
            moved = []
            for repeat in list((self._repeats or {}).values()):
                if not repeat._withdrawn and repeat._being_moved is not None and repeat._being_moved.acquire(False):
                    moving.callback(repeat._being_moved.release)
                    repeat._withdraw_now()
                    moved.append(repeat)
            self._put_back(completion)
            self._withdrawn = True
            for repeat in moved:
                if repeat._withdrawn:
                    repeat._post_again()

    def _put_back(self, completion: _core.Completion) -> None:
        self._endpoint.put_back(self._core, self._buffer)


class ClaimingPeek(Receive[T]):
    """A claim cannot be undone, so one that nobody saw is received and then put back like any message."""

    def _put_back(self, completion: _core.Completion) -> None:
        buffer = bytearray(completion.message_size)
        received = self._endpoint.receive_claimed(completion, buffer)
        self._endpoint.wait(received, seconds(None))
        self._endpoint.put_back(received, buffer)


def _refuse_as_canceled() -> _core.Request:
    raise error_for("canceled", "the receive was canceled")
