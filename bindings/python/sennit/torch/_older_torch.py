"""Two functions of older releases of torch that bypass the back end. They are wrapped when the first group is made."""

from __future__ import annotations

import functools
from datetime import timedelta
from typing import Any

import torch.distributed as dist
from torch.distributed import distributed_c10d

from . import _joining
from ._extension import TORCH_RELEASE


def fill_gaps() -> None:
    if TORCH_RELEASE < (2, 1):
        _extend_store_barrier()
    if TORCH_RELEASE < (2, 14):
        _extend_monitored_barrier()


def _extend_store_barrier() -> None:
    """After making a group, torch counts the ranks in its store. It would wait there for a dead one until its
    timeout."""
    original = distributed_c10d._store_based_barrier

    def barrier(rank: int, store: dist.Store, timeout: timedelta) -> None:
        if _joining.is_sennits(None):
            _joining.meet_in_job(timeout)
        else:
            original(rank, store, timeout)

    distributed_c10d._store_based_barrier = barrier


def _extend_monitored_barrier() -> None:
    """torch's own function refuses every back end but gloo by its name."""
    original = dist.monitored_barrier

    @functools.wraps(original)
    def monitored_barrier(group: Any = None, timeout: Any = None, wait_all_ranks: bool = False) -> Any:
        if not _joining.is_sennits(group):
            return original(group, timeout, wait_all_ranks)
        chosen: Any = dist.group.WORLD if group is None else group
        if timeout is None:
            return chosen.monitored_barrier()
        return chosen.monitored_barrier(timeout if isinstance(timeout, timedelta) else timedelta(seconds=timeout))

    dist.monitored_barrier = monitored_barrier
