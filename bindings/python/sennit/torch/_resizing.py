"""Ranks join a training job, and leave it on notice, only at a commit."""

from __future__ import annotations

import contextlib
from collections.abc import Iterator

import numpy as np

from ..checkpoint import Restored
from ..errors import error_for
from ..job import Job
from ._first_state import broadcast_value


class Resizing:
    def __init__(self, job: Job, grow_to: int | None):
        self._job, self._grow_to, self.may_grow = job, grow_to, grow_to is not None

    @contextlib.contextmanager
    def if_due(self) -> Iterator[bool]:
        """Goes round a save, and tells whether the job is to change. If so, it then ends `train` as a failure would."""
        size = self._grow_to or self._job.size
        is_due = self._job.should_resize(size)
        yield is_due
        if is_due:
            self._job.resize(size)
            raise error_for("revoked", "the job changes its ranks, and `train` goes on from this commit")

    def serve_added_ranks(self, restored: Restored) -> None:
        """A rank that has been added since the commit gets that of the lowest rank that has one."""
        if not self.may_grow:
            return
        holds = np.array([restored.part >= 0, bool(restored.inherited)], np.int64)
        has_own, has_inherited = self._job.world.all_gather(holds).T
        if has_own.all():
            return
        leader, own = int((2 * has_own + has_inherited).argmax()), None
        if self._job.rank == leader:
            values = restored if restored.part >= 0 else next(iter(restored.inherited.values()))
            own = {name: bytearray(each) for name, each in values.items()}
        shared = broadcast_value(self._job, own, leader)
        if restored.part < 0:
            restored.update(shared)
