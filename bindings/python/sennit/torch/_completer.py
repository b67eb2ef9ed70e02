"""A process group's threads: one ends the operations that nobody waits for, and others run their futures' callbacks."""

from __future__ import annotations

import _thread
import contextlib
import queue
import threading
import time
from collections.abc import Callable
from typing import NamedTuple

from ._operation import Operation

# The oldest operation nearly always ends first. After so long a wait for it, the later ones get a look.
# So do the callbacks behind one that is still running.
_LOOK_PERIOD_SECONDS = 0.02


class _Entry(NamedTuple):
    operation: Operation
    report: Callable[[], None] | None
    deadline: float


class _Callbacks:
    """Runs reports in order, on one thread. A callback may wait for a later future, though, so those behind one that
    does not return get a further thread. Only the completer's thread calls this."""

    def __init__(self) -> None:
        self.waiting: queue.SimpleQueue[Callable[[], None] | None] = queue.SimpleQueue()
        self.threads: list[threading.Thread] = []
        self._moved = 0.0  # When the first of those that wait became the first.

    def add(self, report: Callable[[], None]) -> None:
        if self.waiting.empty():
            self._moved = time.monotonic()
        self.waiting.put(report)

    def keep_moving(self) -> None:
        if not self.waiting.empty() and (not self.threads or time.monotonic() - self._moved >= _LOOK_PERIOD_SECONDS):
            self._moved = time.monotonic()
            thread = threading.Thread(target=self._run, args=[not self.threads], name="sennit-callbacks", daemon=True)
            self.threads = [*(each for each in self.threads if each.is_alive()), thread]
            thread.start()

    def finish(self) -> None:
        """Call once none is waiting."""
        for _ in self.threads:
            self.waiting.put(None)
        for thread in self.threads:
            thread.join()

    def _run(self, stays: bool) -> None:
        with contextlib.suppress(queue.Empty):
            while (report := self.waiting.get(block=stays)) is not None:
                self._moved = time.monotonic()
                report()
                del report  # It holds tensors.


class Completer:
    def __init__(self) -> None:
        self._arrivals: queue.SimpleQueue[_Entry | None] = queue.SimpleQueue()
        self._thread = threading.Thread(target=self._run, name="sennit-futures", daemon=True)
        self._starting = threading.Lock()
        self._is_needed = self._stopping = False
        self._callbacks = _Callbacks()

    def is_current_thread(self) -> bool:
        return threading.current_thread() in (self._thread, *self._callbacks.threads)

    def add(self, operation: Operation, report: Callable[[], None] | None = None) -> None:
        """Calls `report` once the operation has ended. A finalizer may call this, so it never blocks on a lock."""
        if not self._is_needed:
            # `Thread.start` breaks if a signal's handler raises within it, and only the main thread runs those.
            _thread.start_new_thread(self._start, ())
            self._is_needed = True
        self._arrivals.put(_Entry(operation, report, time.monotonic() + operation.timeout))

    def stop_when_idle(self) -> None:
        self._arrivals.put(None)

    def stop(self) -> None:
        """Gives up what is pending. A thread that is inside torch when the interpreter exits would abort the
        process."""
        self._stopping = True
        self.stop_when_idle()
        if self._is_needed and not self.is_current_thread():
            self._start()
            self._thread.join()

    def _start(self) -> None:
        with self._starting:
            if self._thread.ident is None:
                self._thread.start()

    def _run(self) -> None:
        pending: list[_Entry] = []
        last = False
        while (has_reports := not self._callbacks.waiting.empty()) or pending or not last:
            self._callbacks.keep_moving()
            if pending and self._arrivals.empty():
                self._advance(pending)
            else:
                with contextlib.suppress(queue.Empty):
                    last |= self._take_arrival(pending, _LOOK_PERIOD_SECONDS if has_reports else None)
        self._callbacks.finish()

    def _take_arrival(self, pending: list[_Entry], seconds: float | None) -> bool:
        entry = self._arrivals.get(timeout=seconds)
        if entry is not None:
            pending.append(entry)
        return entry is None

    def _advance(self, pending: list[_Entry]) -> None:
        oldest_ended = pending[0].operation.ends_within(_LOOK_PERIOD_SECONDS)
        for entry in pending[:1] if oldest_ended else pending[:]:
            operation = entry.operation
            if not operation.ends_within(0):
                if not self._stopping and time.monotonic() < entry.deadline:
                    continue
                operation.give_up(operation.timeout - max(entry.deadline - time.monotonic(), 0))
            pending.remove(entry)
            if entry.report is not None:
                self._callbacks.add(entry.report)
