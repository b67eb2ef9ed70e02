"""A thread for each process group, which ends the operations that nobody waits for, and runs their futures'
callbacks."""

from __future__ import annotations

import queue
import threading
import time
from collections.abc import Callable
from typing import NamedTuple

from ._operation import Operation

# The oldest operation nearly always ends first. After so long a wait for it, the later ones get a look.
_LOOK_PERIOD_SECONDS = 0.02


class _Entry(NamedTuple):
    operation: Operation
    report: Callable[[], None] | None
    deadline: float


class Completer:
    def __init__(self) -> None:
        self._arrivals: queue.SimpleQueue[_Entry | None] = queue.SimpleQueue()
        self._thread = threading.Thread(target=self._run, name="sennit-futures", daemon=True)
        self._unstarted = threading.Lock()  # Taken for good by whoever starts the thread.
        self._stopping = False

    def is_current_thread(self) -> bool:
        return threading.current_thread() is self._thread

    def add(self, operation: Operation, report: Callable[[], None] | None = None) -> None:
        """Calls `report` once the operation has ended. A finalizer may call this, so it never blocks on a lock."""
        self._arrivals.put(_Entry(operation, report, time.monotonic() + operation.timeout))
        if self._unstarted.acquire(blocking=False):
            self._thread.start()

    def stop_when_idle(self) -> None:
        self._arrivals.put(None)

    def stop(self) -> None:
        """Gives up what is pending. A thread that is inside torch when the interpreter exits would abort the
        process."""
        self._stopping = True
        self.stop_when_idle()
        if self._thread.is_alive() and not self.is_current_thread():
            self._thread.join()

    def _run(self) -> None:
        pending: list[_Entry] = []
        last = False
        while pending or not last:
            if pending and self._arrivals.empty():
                self._advance(pending)
            else:
                last |= self._take_arrival(pending)

    def _take_arrival(self, pending: list[_Entry]) -> bool:
        entry = self._arrivals.get()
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
                entry.report()
