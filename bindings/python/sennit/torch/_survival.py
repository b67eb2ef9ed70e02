"""A training loop that outlives its ranks.

Every rank of a data-parallel job holds the whole state. After a failure each survivor goes back to the start of the
interrupted step, and the one that has come furthest gives its state to all the others.
Even those at the same step take it: between two steps a loop may do
more, such as end an epoch, and the failure may have stopped each rank at a different point of that.
"""

from __future__ import annotations

import contextlib
import gc
import sys
from datetime import timedelta
from typing import Callable, Iterator, TypeVar

import numpy as np
import torch
import torch.distributed as dist

from ..errors import Error, PeerFailed
from ..job import Job, join
from . import _joining
from ._replay import Replay, Verdict, WrongStart
from ._state import State
from ._step_start import StepStart
from ._stores import NoStore

T = TypeVar("T")


class _Sharing:
    """Gives every rank the state of the one that has come furthest."""

    def __init__(self, job: Job, state: State, allow_pickle: bool, replay: Replay):
        self._job, self._state, self._allow_pickle, self._replay = job, state, allow_pickle, replay
        self._first_size = job.size if job.epoch == 0 else 0  # A replacement does not know it.
        self._is_up_to_date = False  # Whether this rank has ever had the job's state, and not only the one it started with.
        self._first_step = 0  # The highest step that the ranks started with, once all of them have told theirs.
        self._was_chosen = False  # Whether this rank's state is the one that they then chose to start from.
        self._shared_step = 0  # That of the state which this rank last gave or was given.

    def run(self) -> None:
        job, state, replay = self._job, self._state, self._replay
        replay.drop_needless_spare()
        leader = self._choose_leader()
        if job.rank == leader:
            replay.take_lead()
        if job.size > 1:
            packed = self._broadcast(replay.pack, leader)
            saved = self._broadcast(lambda: state._save(self._allow_pickle, self._is_up_to_date), leader)
            replay.verdict = Verdict(job, leader) if packed.size else None
            if job.rank != leader:
                replay.close()
                replay.spare = (saved.copy(), packed) if packed.size else None
            state._load(saved, self._allow_pickle)  # The leader too, since loading need not give back just what was saved.
        self._is_up_to_date, self._shared_step = True, int(state.step)

    def _broadcast(self, make: Callable[[], np.ndarray], leader: int) -> np.ndarray:
        world, is_leader = self._job.world, self._job.rank == leader
        data = make() if is_leader else np.empty(0, np.uint8)
        size = world.broadcast(data.size, leader)
        return world.broadcast(data if is_leader else np.empty(size, np.uint8), leader) if size else data

    def _choose_leader(self) -> int:
        is_unchecked = self._replay.spare is not None  # Then the steps that this rank has counted since may stem from a wrong start.
        own = np.array([self._shared_step if is_unchecked else self._state.step, self._is_up_to_date, self._first_size, self._first_step,
                        self._was_chosen, self._replay.has_lead, is_unchecked], np.int64)
        steps, up_to_date, first_sizes, first_steps, chosen, has_lead, has_spare = self._job.world.all_gather(own).T
        if up_to_date.any():
            return int(max(np.flatnonzero(up_to_date), key=lambda rank: (has_lead[rank], steps[rank], not has_spare[rank])))
        if not first_sizes.any():
            raise Error("every rank that held the training state has been lost")
        # This is still the start, so a replacement's state counts as much as that of the rank before it did.
        if steps.max() < first_steps.max():
            raise Error(f"the rank that started at step {first_steps.max()} was lost before it had passed its state on")
        # States at step 0 need not be alike: one rank alone may have loaded weights to begin with.
        if self._job.size < first_sizes.max() and not chosen.any() and not first_steps.any():
            raise Error("a rank that may have held the state to start from was lost before it had passed that on")
        leader = int(steps.argmax())
        self._first_step, self._was_chosen = int(steps.max()), leader == self._job.rank
        return leader


@contextlib.contextmanager
def _unspecialized_scripts() -> Iterator[None]:
    """TorchScript specializes a graph after some calls, and so later in a replacement, which changes last bits.

    `optimized_execution(False)` would turn off too much: a script's `autocast` is one of its passes."""
    before = torch.jit.set_fusion_strategy([("STATIC", 0)])
    try:
        yield
    finally:
        torch.jit.set_fusion_strategy(before)


# `allow_pickle` copies a state that holds instances of any class; no gain in speed was measured. It is off because
# loading a pickle runs whatever its sender chose. Turn it on only if every holder of the job's key may run code in this
# process. See journal/bugs/suspected-torch.md.
def survive(train: Callable[[State], T], state: State, *, wait_for_replacements: float | None = None,
            timeout: timedelta = dist.default_pg_timeout, allow_pickle: bool = False) -> T:
    """Makes the default process group, and returns `train(state)` once every rank's call has returned.

    If a rank fails, this waits so many seconds for its replacement, by default for ever, and then goes on without it. It
    makes a new default group, gives every rank the latest state, and calls `train` again. So `train` must itself make
    whatever depends on the ranks: DistributedDataParallel, other groups and the sampler.
    What the state holds must be tensors and plain data, unless every rank gives `allow_pickle`, and so lets the others run
    code in it. Raises `sennit.WrittenOff` in a process that the job has gone on without.
    """
    if dist.is_initialized() or _joining.has_joined():
        raise RuntimeError("`survive` joins the job and makes the default group itself: call it once, in place of "
                           "`init_process_group`")
    state._check(allow_pickle)
    joined = _joining.adopt(join(timeout.total_seconds(), survive=True, **_joining.SETTINGS), from_launcher=True, survives=True)
    job, store, replay = joined.job, NoStore(), Replay(state, allow_pickle)
    sharing = _Sharing(job, state, allow_pickle, replay)
    while True:
        start = None
        try:
            sharing.run()
            dist.init_process_group("sennit", store=store, rank=job.rank, world_size=job.size, timeout=timeout)
            start = StepStart(state, allow_pickle, sys._getframe(), replay)
            if job.size > 1:
                next(iter(joined.groups)).before_all_reduce = start.last_updates.before_all_reduce
            with _unspecialized_scripts():
                result = train(state)
            replay.check()
            job.finish()
            return result
        except BaseException as error:
            # An error that has passed through a future or through autograd has lost its type.
            recovers = isinstance(error, (PeerFailed, WrongStart)) or (isinstance(error, Exception) and (replay.has_failed or joined.has_lost_a_rank()))
            joined.revoke()  # To the others, any way of leaving is a failure that they outlive.
            if not recovers:
                raise
        finally:
            if start is not None:
                start.close()
        joined.close_groups()
        if dist.is_initialized():
            dist.destroy_process_group()
        gc.collect()  # The old DistributedDataParallel's buckets are as large as the model.
        if start is not None:
            start.go_back()
        job.recover(wait_for_replacements)
