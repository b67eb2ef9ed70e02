"""torch's stores, where only a launcher knows the ranks. Its own `TCPStore` would admit anybody."""

from __future__ import annotations

import _thread
import contextlib
import itertools
import threading
import time
from collections.abc import Sequence
from datetime import timedelta
from typing import Any

import numpy as np
import torch.distributed as dist

from .. import _values
from .._core import ANY_PEER
from ..errors import Canceled, Closed, Error
from ..job import Job
from ._channel import STORE_TAGS
from ._errors import for_torch
from ._operation import timed_out

# How often a rank asks for a key that has yet to be set. torch asks as often in its barrier.
_POLL_SECONDS = 0.01
_REQUEST_TAG = STORE_TAGS[0]
_TICKETS = STORE_TAGS[1:-1:2]  # The tag after each is for its answer's header.


class _SharedStore(dist.Store):
    def clone(self) -> dist.Store:
        """torch wants a store for another thread, and these serve any number."""
        return self


class NoStore(_SharedStore):
    """For a job that survives failures. A real store lives on one machine, and would die with it. Groups of Sennit's
    need none."""

    def set(self, *_: Any) -> Any:
        raise RuntimeError('a job that survives failures has no store, so all of its groups must be "sennit" groups')

    add = get = wait = set  # type: ignore[assignment]


class JobStore(_SharedStore):
    """Rank 0 holds the values, and a thread there answers the others through the job. gloo's groups need it.

    A request is two messages: some bytes under a new tag, its ticket, and a header with that ticket and their length.
    So is an answer. The bytes go first, so that Ctrl-C between the two leaves nobody waiting."""

    timeout: timedelta

    def __init__(self, job: Job):
        super().__init__()
        self._job = job
        self._tickets = itertools.count()
        self._table = _Table()
        if job.rank == 0:
            # As in `Completer.add`, no signal's handler may run within `start`.
            _thread.start_new_thread(threading.Thread(target=self._serve, name="sennit-store", daemon=True).start, ())

    def set(self, key: str, value: Any) -> None:
        self._ask("set", key, _bytes_of(value))

    def get(self, key: str) -> bytes:
        return bytes(self._await(key, time.monotonic(), self.timeout))

    def add(self, key: str, amount: int) -> int:
        return int(self._ask("add", key, amount))

    def compare_set(self, key: str, expected: Any, desired: Any) -> bytes:
        return bytes(self._ask("compare_set", key, _bytes_of(expected), _bytes_of(desired)))

    def delete_key(self, key: str) -> bool:
        return bool(self._ask("delete_key", key))

    def num_keys(self) -> int:
        return int(self._ask("num_keys"))

    deleteKey, getNumKeys = delete_key, num_keys  # torch's C++ asks for these names.

    def check(self, keys: Sequence[str]) -> bool:
        return all(self._ask("get", key) is not None for key in keys)

    def wait(self, keys: Sequence[str], timeout: timedelta | None = None) -> None:
        began = time.monotonic()
        for key in keys:
            self._await(key, began, self.timeout if timeout is None else timeout)

    def _await(self, key: str, began: float, timeout: timedelta) -> Any:
        while (value := self._ask("get", key)) is None:
            if timeout and time.monotonic() - began > timeout.total_seconds():
                raise for_torch(timed_out(timeout.total_seconds()), f"waiting for {key} in the store")
            time.sleep(_POLL_SECONDS)
        return value

    def _ask(self, *request: Any) -> Any:
        if self._job.rank == 0:
            return self._table.answer(*request)
        ticket = _TICKETS[next(self._tickets) % len(_TICKETS)]
        try:
            self._send(0, _REQUEST_TAG, ticket, request)
            return self._receive(0, ticket + 1)[2]
        except Error as error:
            raise for_torch(error, "asking the store") from None

    def _serve(self) -> None:
        with contextlib.suppress(Canceled, Closed):
            while True:
                try:
                    asker, ticket, request = self._receive(ANY_PEER, _REQUEST_TAG)
                    self._send(asker, ticket + 1, ticket, self._table.answer(*request))
                except (Canceled, Closed):
                    raise
                except (Error, TypeError, ValueError, MemoryError):
                    continue  # One rank has died amid a request, or made no sense.

    def _send(self, to: int, tag: int, ticket: int, value: Any) -> None:
        data = _values.dumps(value)
        self._job.send(to, ticket, data)
        self._job.send(to, tag, np.array([ticket, len(data)], np.uint64))

    def _receive(self, source: int, tag: int) -> tuple[Any, int, Any]:
        header = np.zeros(2, np.uint64)
        sender = self._job.receive(source, tag, header).wait().peer
        ticket, size = header.tolist()
        data = np.empty(size, np.uint8)
        arrived = self._job.receive(sender, ticket, data).wait().size
        return sender, ticket, _values.loads(data[:arrived].data)


class _Table:
    def __init__(self) -> None:
        self._values: dict[str, bytes] = {}
        self._lock = threading.Lock()

    def answer(self, *request: Any) -> Any:
        values = self._values
        with self._lock:
            match request:
                case ("set", str(key), bytes(value)):
                    values[key] = value
                case ("get", str(key)):
                    return values.get(key)
                case ("add", str(key), int(amount)):
                    with contextlib.suppress(ValueError):  # The asker finds that the answer is no number.
                        values[key] = b"%d" % (int(values.get(key, 0)) + amount)
                    return values[key]
                case ("compare_set", str(key), bytes(expected), bytes(desired)):
                    if values.get(key, b"") == expected:
                        values[key] = desired
                    return values.get(key, expected)
                case ("delete_key", str(key)):
                    return values.pop(key, None) is not None
                case ("num_keys",):
                    return len(values)
        return None


def _bytes_of(value: Any) -> bytes:
    return value.encode() if isinstance(value, str) else bytes(value)
