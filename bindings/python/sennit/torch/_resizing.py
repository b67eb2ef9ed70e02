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
    def __init__(self, job: Job, grow_to: int | None, may_shrink: bool):
        self.job, self._grow_to, self.changes_size = job, grow_to, may_shrink or grow_to is not None

    def accept(self, restored: Restored) -> list[int]:
        """Returns the lowest rank on each rank's machine, as they were when the job got its size."""
        job = self.job
        if (
            restored
            and restored.parts != job.size
            and not (self.changes_size if restored.parts > job.size else self._grow_to)
        ):
            raise RuntimeError(
                f"the commit on disk is of {restored.parts} ranks, and this job has {job.size}: start as many, or give "
                "`wait_for_replacements` to go on with fewer, or `grow_to` for more"
            )
        if restored and self.changes_size:
            self.deal_parts(restored)
        if restored.parts == job.size and restored.get("machines"):
            return list(np.frombuffer(restored["machines"], "<i4").tolist())
        return list(map(int, job.world.all_gather(job.world.split_by_machine().job_rank(0))))

    @contextlib.contextmanager
    def if_due(self, most_ranks: int | None) -> Iterator[bool]:
        """Goes round a save, and tells whether the job is to change. If so, it then ends `train` as a failure would."""
        size = self._grow_to or self.job.size
        size = min(size, most_ranks or size)
        is_due = self.job.should_resize(size)
        yield is_due
        if is_due:
            self.job.resize(size)
            raise error_for("revoked", "the job changes its ranks, and `train` goes on from this commit")

    def deal_parts(self, restored: Restored) -> None:
        """Rank 0 always goes on from rank 0's part, where programs keep what the job has only once. A rank that has
        been added gets a copy of it. The parts that no rank goes on from are left in `inherited`."""
        job = self.job
        takes_over = job.rank == 0 and restored.part != 0
        own = np.array([takes_over or restored.part < 0, restored.part == 0, 0 in restored.inherited], np.int64)
        needs, owns, inherits = job.world.all_gather(own).T
        if not needs.any():
            return
        leader, values = int((owns + inherits).argmax()), None
        if job.rank == leader:
            values = {name: bytearray(each) for name, each in restored.inherited.get(0, restored).items()}
        shared = broadcast_value(job, values, leader)
        restored.inherited.pop(0, None)
        if takes_over and not owns.any():
            if restored.part >= 0:
                restored.inherited[restored.part] = dict(restored)
            restored.clear()
            restored.update(shared)
            restored.part = 0
        elif restored.part < 0:
            restored.update(shared)
