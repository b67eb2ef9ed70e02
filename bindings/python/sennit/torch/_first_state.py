"""The state that all ranks start from: that with the highest step, or else rank 0's."""

from __future__ import annotations

from typing import Any

import numpy as np

from .. import _values
from ..errors import Error
from ..job import Job
from ._inventory import Inventory
from ._state import State
from ._storages import StorageWriter


def broadcast_value(job: Job, value: Any, leader: int) -> Any:
    """The leader's plain value, on every rank."""
    data = _values.dumps(value) if job.rank == leader else bytearray()
    size = job.world.broadcast(len(data), leader)
    return _values.loads(job.world.broadcast(np.frombuffer(data or bytearray(size), np.uint8), leader).data)


class FirstState:
    """Remembers enough of an attempt that a failure has interrupted, so as never to start from a lesser state."""

    def __init__(self, job: Job, state: State, allow_pickle: bool):
        self._job, self._state, self._allow_pickle = job, state, allow_pickle
        self._first_size = job.size if job.epoch == 0 else 0  # A replacement does not know it.
        self._first_step = 0  # The highest step that the ranks started with, once all of them have told theirs.
        self._was_chosen = False  # Whether this rank's state is the one that they then chose to start from.

    def share(self) -> None:
        leader = self._choose_leader()
        if self._job.size == 1:
            return
        inventory, own = Inventory(vars(self._state), self._allow_pickle, is_for_others=True), None
        if self._job.rank == leader:
            packed = inventory.pack(storages := StorageWriter())
            own = packed, {name: bytearray(each) for name, each in storages.buffers().items()}
        # The leader too, since `load_state_dict` need not give back just what was saved.
        inventory.unpack(*broadcast_value(self._job, own, leader))

    def _choose_leader(self) -> int:
        own = np.array([self._state.step, self._first_size, self._first_step, self._was_chosen], np.int64)
        steps, first_sizes, first_steps, chosen = self._job.world.all_gather(own).T
        if not first_sizes.any():
            raise Error("every rank that held the training state has been lost")
        # This is still the start, so a replacement's state counts as much as that of the rank before it did.
        if steps.max() < first_steps.max():
            raise Error(f"the rank that started at step {first_steps.max()} was lost before it had passed its state on")
        # States at step 0 need not be alike: one rank alone may have loaded weights to begin with.
        if self._job.size < first_sizes.max() and not chosen.any() and not first_steps.any():
            raise Error("a rank that may have held the state to start from was lost before it had passed that on")
        leader = int(steps.argmax())
        self._first_size = int(first_sizes.max())
        self._first_step, self._was_chosen = int(steps.max()), leader == self._job.rank
        return leader
