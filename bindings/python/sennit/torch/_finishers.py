"""Which ranks of a job have finished.

A rank's close reaches only the peers that it has sessions with, and the others cannot tell it from a machine that has
died. So a rank that finishes leaves word, of itself and of all that have left word with it, with one that is still
running. Whoever finds a rank silent asks all the others. A session for each pair of ranks would do too, but no large
job could afford it. A rank that then exits with another status than 0 takes its word back, with all the others."""

from __future__ import annotations

import contextlib
import threading
import time
from typing import Any

import numpy as np

from .._core import Op
from ..endpoint import Endpoint
from ..errors import Error
from ..job import Job
from ..memory import RemoteAddress
from ..request import Request

_TABLE = RemoteAddress(1 << 32)  # The keys below it are the groups' labels.
_FAILURES_KEY = _TABLE.key + 1
# How long a rank waits for another that may have gone. The job's own endpoint would wait for its whole peer timeout.
_PEER_TIMEOUT_SECONDS = 1.0
# How long a rank that leaves word waits for an answer, before it tries twice as many others.
_ATTEMPT_SECONDS = 0.05


class Finishers:
    def __init__(self, job: Job):
        self._job = job
        self._table = np.zeros(-(-job.size // 8), np.uint8)  # A bit for each rank. Only atomics change it.
        self._region = job.register(self._table, key=_TABLE.key)
        self.failed = np.zeros(job.size, np.bool_)  # Each rank sets its own as it exits.
        self._failures_region = job.register(self.failed, key=_FAILURES_KEY)
        self._known = self._table.copy()  # With what other ranks have answered.
        self._messenger: Endpoint | None = None
        self._inquiries: dict[Request[Any], tuple[int, set[int]]] = {}  # Who is asked, and whose verdicts wait for it.
        self._suspects: set[int] = set()  # The silent ranks that the inquiries so far were made for.
        self._lock = threading.Lock()

    def __contains__(self, rank: int) -> bool:
        return _has(self._known, rank) or _has(self._table, rank)

    def inquire(self, ranks: list[int], silent: set[int]) -> set[int]:
        """Asks the job if one of the ranks has newly fallen silent. Returns those for which answers are still due, and
        does not block."""
        with self._lock, contextlib.suppress(Error):
            suspects = {rank for rank in silent if rank not in self}
            if new := suspects - self._suspects:
                others = set(range(self._job.size)) - suspects - {self._job.rank}
                self._inquiries |= {
                    self._exchange(rank, np.zeros_like(self._table)): (rank, new) for rank in others if rank not in self
                }
            self._suspects = self._suspects.difference(ranks) | suspects
            for inquiry in [each for each in self._inquiries if each.done()]:
                asked, _ = self._inquiries.pop(inquiry)
                if not self._learn(inquiry, 0) and self._suspects and asked not in self:
                    # It may be the only one that knows. No verdict waits for a repetition, or none might ever come.
                    self._inquiries[self._exchange(asked, np.zeros_like(self._table))] = asked, set()
            return set().union(*(waiting for _, waiting in self._inquiries.values()))
        return set()

    def leave_word(self) -> None:
        """Call before the job closes. A rank that leaves word here from now on sees this one's bit, and tries
        another."""
        job, own = self._job, np.zeros_like(self._table)
        own[job.rank // 8] = 1 << job.rank % 8
        with self._lock, contextlib.suppress(Error):
            self._known |= own | job.atomic(job.rank, _TABLE, Op.bit_or, own).wait()
            untried = (rank for rank in (*range(job.rank, job.size), *range(job.rank)) if not _has(self._known, rank))
            attempts: dict[int, Request[Any]] = {}
            for doublings in range(job.size.bit_length() + 1):
                attempts |= {rank: self._exchange(rank, self._known) for _, rank in zip(range(1 << doublings), untried)}
                deadline = time.monotonic() + (
                    _ATTEMPT_SECONDS if 1 << doublings <= job.size else _PEER_TIMEOUT_SECONDS
                )
                if any(
                    self._learn(attempt, deadline - time.monotonic()) and not _has(attempt.wait(), rank)
                    for rank, attempt in attempts.items()
                ):
                    break
        if self._messenger is not None:
            self._messenger.close()

    def report_failed_exit(self) -> None:
        """Call as the process exits, after `leave_word`."""
        job = self._job
        with contextlib.suppress(Error):
            if others := [self._identity_of(rank) for rank in range(job.size) if rank not in self]:
                job._core.report_failed_exit(_PEER_TIMEOUT_SECONDS, others, _FAILURES_KEY, job.rank)

    def _exchange(self, rank: int, word: Any) -> Request[Any]:
        if self._messenger is None:
            messenger = Endpoint.__new__(Endpoint)
            messenger._adopt(self._job._core.sibling(_PEER_TIMEOUT_SECONDS))
            self._messenger = messenger
        return self._messenger.atomic(self._identity_of(rank), _TABLE, Op.bit_or, word)

    def _identity_of(self, rank: int) -> str:
        """The keys are chosen ones, so an address alone would be refused."""
        return str(self._job.peers.identity_of(rank))

    def _learn(self, exchange: Request[Any], timeout: float) -> bool:
        """Returns whether the rank has answered."""
        with contextlib.suppress(Error):
            self._known |= exchange.wait(timeout)
            return True
        return False


def _has(table: Any, rank: int) -> bool:
    return bool(table[rank // 8] >> rank % 8 & 1)
