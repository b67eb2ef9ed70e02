"""One process group's share of the job: a group for its collectives, and a range of tags for its messages."""

from __future__ import annotations

import contextlib
import time
from typing import Any

import numpy as np

from .._core import Completion
from ..errors import Error, error_for
from ..job import Job
from ..memory import RemoteAddress
from ..request import Request

# A tag has the group's label in its upper half. Below that come this bit, which no message has, and torch's own tag.
_UNMATCHED_TAG = 1 << 31
# How long a rank that has timed out waits to hear how far the others have come.
_INQUIRY_SECONDS = 1.0


class Channel:
    """`ranks` are the members' ranks in the job, and `label` has 32 bits that no other group of the job has."""

    def __init__(self, job: Job, ranks: list[int], label: int, timeout: float):
        self.job, self.ranks, self.timeout = job, ranks, timeout
        self.group = job.world.subgroup(ranks, label)
        self.closed = False
        self.has_lost_a_rank = False  # Whether an operation has failed with `PeerFailed`.
        self._label = label
        # How many collectives this rank has started. The others can read that even while its program is stuck.
        self._calls = np.zeros(1, np.int64)
        self._region = job.register(self._calls, writable=False, key=label)

    def tag_for(self, tag: int) -> int:
        if not 0 <= tag < _UNMATCHED_TAG:
            raise error_for("invalid_argument", f"a tag must be from 0 to {_UNMATCHED_TAG - 1}, not {tag}")
        return self._label << 32 | tag

    def peer_for(self, member: int) -> int:
        if not 0 <= member < len(self.ranks):
            raise error_for("invalid_argument", f"the group has {len(self.ranks)} ranks, so there is no rank {member}")
        return self.ranks[member]

    def count_call(self) -> int:
        number = self._calls[0] = self._calls.item() + 1
        return int(number)

    def ranks_before_call(self, number: int) -> list[int]:
        """The ranks in the job that have yet to start this collective. Those that do not answer are left out."""
        calls = np.full(len(self.ranks), number, np.int64)
        reads = []
        for member, rank in enumerate(self.ranks):
            with contextlib.suppress(Error):
                reads.append(self.job.read(rank, RemoteAddress(self._label), calls[member:member + 1]))
        deadline = time.monotonic() + _INQUIRY_SECONDS
        for read in reads:
            with contextlib.suppress(Error):
                read.wait(deadline - time.monotonic())
        return [rank for rank, started in zip(self.ranks, calls) if started < number]

    def watch_others(self) -> list[Request[Completion]]:
        """Receives that end only when their peers fail."""
        tag = self.tag_for(0) | _UNMATCHED_TAG
        return [self.job.receive(rank, tag, bytearray()) for rank in self.ranks if rank != self.job.rank]

    def abort(self, pending: Request[Any] | None = None) -> None:
        """Fails the group's collectives on every rank, and waits until the library lets go of that one's tensors."""
        with contextlib.suppress(Error):
            self.group.abort()
            if pending is not None:
                pending.wait()

    def close(self) -> None:
        self.closed = True
        with contextlib.suppress(Error):
            self._region.close()
