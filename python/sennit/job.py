"""A process's place in a parallel job."""

from __future__ import annotations

import pickle
from typing import TypeVar

import numpy as np

from . import _core
from ._loop import seconds
from .endpoint import Endpoint, setting_texts
from .group import Group

T = TypeVar("T")


def join(timeout: float | None = 120.0, **settings: object) -> Job:
    """Joins the job that a launcher started, or makes a job of one. `providers="udp"` is as SENNIT_PROVIDERS=udp."""
    return Job(_core.Endpoint.join(setting_texts(settings), seconds(timeout)))


class Job(Endpoint):
    """From `join`: an endpoint whose peers are the job's ranks. `world` is their `Group`, for collectives."""

    def __init__(self, core: _core.Endpoint):
        self._adopt(core)
        self.world = Group(_core.Group(core))

    @property
    def rank(self) -> int:
        return self._core.rank

    @property
    def size(self) -> int:
        return self._core.size

    def barrier(self) -> None:
        """Blocks until every rank has called it. In an event loop, use `asyncio.to_thread`."""
        self._core.barrier()

    def all_gather(self, value: T) -> list[T]:
        """Every rank's value, in rank order. For set-up: it blocks, and the values are pickled."""
        mine = pickle.dumps(value)
        longest = int(np.frombuffer(self._core.all_gather(np.array([len(mine)], np.int64)), np.int64).max())
        gathered = memoryview(self._core.all_gather(mine.ljust(longest)))
        return [pickle.loads(gathered[rank * longest:]) for rank in range(self.size)]

    def refresh(self) -> list[int]:
        """The ranks that have restarted and rejoined since the last call: see `Job::refresh` in sennit/job.hpp."""
        return self._core.refresh()
