"""A training loop that outlives its ranks. After a failure, every rank goes on from the last commit."""

from __future__ import annotations

import contextlib
import functools
import gc
import os
import warnings
from collections.abc import Callable, Iterable, Iterator
from datetime import timedelta
from typing import TypeVar

import torch
import torch.distributed as dist

from ..checkpoint import Checkpoint
from ..errors import PeerFailed
from ..job import join
from . import _joining
from ._channel import sends_ahead
from ._commits import Commits
from ._detached import LentTensors
from ._first_state import FirstState
from ._generators import global_generators
from ._hooks import Hooks
from ._inventory import Inventory
from ._resizing import Resizing
from ._roll_call import RollCall
from ._state import State
from ._storages import StorageWriter
from ._stores import NoStore
from ._wrappers import Accumulators, Wrappers

T = TypeVar("T")


def _set_fusion_strategy(strategy: list[tuple[str, int]]) -> list[tuple[str, int]]:
    with warnings.catch_warnings():
        warnings.simplefilter("ignore")  # TorchScript is deprecated, but the program may not even use it.
        return list(torch.jit.set_fusion_strategy(strategy))


@contextlib.contextmanager
def _unspecialized_scripts() -> Iterator[None]:
    """TorchScript specializes a graph after some calls, and so later in a replacement, which changes last bits.

    `optimized_execution(False)` would turn off too much: a script's `autocast` is one of its passes."""
    before = _set_fusion_strategy([("STATIC", 0)])
    try:
        yield
    finally:
        _set_fusion_strategy(before)


# `allow_pickle` commits a state that holds instances of any class; no gain in speed was measured. It is off because
# loading a pickle runs whatever its sender chose. Turn it on only if every holder of the job's key may run code in this
# process. See journal/bugs/suspected-torch.md.
def survive(
    train: Callable[[State], T],
    state: State,
    *,
    wait_for_replacements: float | None = None,
    timeout: timedelta = dist.default_pg_timeout,
    allow_pickle: bool = False,
    copies: int = 2,
    folder: str | os.PathLike[str] | None = None,
    may_start_fresh: bool = False,
    may_lack_disks: bool = False,
    grow_to: int | None = None,
    per_rank: Iterable[str] | None = None,
    added: Iterable[str] = (),
    deleted: Iterable[str] = (),
) -> T:
    """Makes the default process group, and returns `train(state)` once every rank's call has returned.

    If a rank fails, this waits so many seconds for its replacement, by default for ever, and then goes on without it.
    It makes a new default group, gives every rank its own state of the last commit, and calls `train` again.
    The loop of `train` is over `state.steps` or `state.batches`, which make the commits.
    `train` must itself make whatever depends on the ranks: DistributedDataParallel, other groups and the sampler.

    The spares of a job that has some replace lost ranks at once. With `grow_to` they are also added at a commit, until
    the job has that many ranks. An added rank gets rank 0's commit, but keeps the first values of the attributes that
    `per_rank` names. A rank that has had notice leaves at the next commit, by `SystemExit`, as does a spare that is
    never needed. The status is 75 if all ranks have left, and else 0.

    What the state holds must be tensors and plain data, unless every rank gives `allow_pickle`, and so lets the others
    run code in it. Raises `sennit.DataLost` if more than `copies` machines have failed at once and taken a rank's state
    with them, and `sennit.WrittenOff` in a process that the job has gone on without.

    With a `folder`, commits are also written there in the background, and a later job goes on from the last of those.
    `may_start_fresh` and `may_lack_disks` are those of `sennit.Checkpoint`. If an earlier release wrote the commit and
    it lacks an attribute, name that as `added` since, or as `deleted` by the loop.
    """
    if dist.is_initialized() or _joining.has_joined():
        raise RuntimeError(
            "`survive` joins the job and makes the default group itself: call it once, in place of `init_process_group`"
        )
    if grow_to is not None and grow_to < 1:
        raise ValueError(f"a job cannot grow to {grow_to} ranks")
    if grow_to is not None and per_rank is None:
        raise TypeError(
            "an added rank gets rank 0's commit, so `grow_to` needs `per_rank=[...]`: the names of the attributes of "
            "`State` that hold each rank's own share, such as a count that is later summed. If none does, add "
            "`per_rank=[]`"
        )
    told = {"per_rank": list(per_rank or ()), "added": list(added), "deleted": list(deleted)}
    for argument, name in ((argument, name) for argument, names in told.items() for name in names):
        if name not in vars(state) or name in ("step", "epoch", "sample"):
            raise ValueError(f"`{argument}` takes a list of the program's attributes of `State`, and {name!r} is none")
    inventory = Inventory(vars(state), allow_pickle, global_generators())
    inventory.pack(StorageWriter())  # What cannot be committed is refused before any other rank waits for this one.
    (hooks := Hooks(inventory)).record()
    lent = LentTensors([inventory])
    accumulators = Accumulators(inventory.originals(torch.Tensor).values())
    job = join(timeout.total_seconds(), survive=True, **_joining.SETTINGS)
    joined, store = _joining.adopt(job, from_launcher=True, survives=True), NoStore()
    # `Resizing` refuses another size itself, by the names of this function's arguments.
    allowed = dict(may_start_fresh=may_start_fresh, may_lack_disks=may_lack_disks, may_grow=True, may_shrink=True)
    checkpoint_named = functools.partial(Checkpoint, job, copies, folder=folder, **allowed)
    checkpoints = (
        checkpoint_named(name="sennit.torch"),
        checkpoint_named(name="sennit.torch.beginning", may_start_fresh=True),  # Earlier releases wrote none.
    )
    first_state = FirstState(job, state, allow_pickle)
    resizing, roll_call = Resizing(job, grow_to, wait_for_replacements is not None), RollCall(joined)
    while True:
        wrappers = Wrappers()
        try:
            commits = Commits(*checkpoints, inventory, hooks, wrappers, resizing, roll_call, folder is not None, told)
            commits.go_back(first_state.share)
            lent.require_kept()
            joined.machines = commits.machines
            dist.init_process_group("sennit", store=store, rank=job.rank, world_size=job.size, timeout=timeout)
            with _unspecialized_scripts():
                result = commits.call(train, state)
            commits.finish()
            job.finish()
            return result
        except BaseException as error:
            # An error that has passed through a future or through autograd has lost its type.
            recovers = isinstance(error, PeerFailed) or (isinstance(error, Exception) and joined.has_lost_a_rank())
            joined.revoke()  # To the others, any way of leaving is a failure that they outlive.
            if not recovers or roll_call.refusal:
                raise
        joined.close_groups()
        sends_ahead.pop(job, None)
        if dist.is_initialized():
            dist.destroy_process_group()
        wrappers.retire()
        gc.collect()  # The old DistributedDataParallel's buckets are as large as the model.
        hooks.drop_later()
        accumulators.drop_hooks_of_train(wrappers.reducers)
        if job.recover(wait_for_replacements).has_left:
            raise SystemExit(job.exit_status())
