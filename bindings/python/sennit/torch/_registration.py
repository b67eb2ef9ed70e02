"""What importing the package changes in torch."""

from __future__ import annotations

import functools
import os
from datetime import timedelta
from typing import Any, Iterator

import torch.distributed as dist
from torch.distributed import distributed_c10d
from torch.distributed.rendezvous import _rendezvous_handlers

from . import _joining, _signals
from ._group import ProcessGroup

_LAUNCHER_VARIABLES = ("SENNIT_JOB_RANK", "PMIX_NAMESPACE", "SLURM_STEP_NUM_TASKS")
_TORCH_VARIABLES = {"RANK": "SENNIT_JOB_RANK", "WORLD_SIZE": "SENNIT_JOB_SIZE", "LOCAL_RANK": "SENNIT_JOB_LOCAL_RANK"}


def register() -> None:
    dist.Backend.register_backend("sennit", _joining.create_group, extended_api=True)
    if "SENNIT_JOB_RANK" in os.environ:  # Scripts that were written for torchrun read these.
        for theirs, ours in _TORCH_VARIABLES.items():
            os.environ.setdefault(theirs, os.environ.get(ours, "0"))
    _extend_env_rendezvous()
    _extend_monitored_barrier()
    _extend_store_barrier()
    _signals.put_off_handlers_in_backward(_joining.has_joined)


def _extend_env_rendezvous() -> None:
    """Where env:// would fail for want of MASTER_ADDR, any launcher that Sennit knows will do."""
    original = _rendezvous_handlers["env"]

    def rendezvous(url: str, timeout: Any = dist.default_pg_timeout, **options: Any) -> Iterator[Any]:
        if "MASTER_ADDR" not in os.environ and any(name in os.environ for name in _LAUNCHER_VARIABLES):
            return iter([_joining.store_under_launcher(timeout)])
        return original(url, timeout=timeout, **options)  # type: ignore[no-any-return]

    _rendezvous_handlers["env"] = rendezvous


def _extend_store_barrier() -> None:
    """After making a group, torch counts the ranks in its store. It would wait there for a dead one until its timeout."""
    original = distributed_c10d._store_based_barrier

    def barrier(rank: int, store: dist.Store, timeout: timedelta) -> None:
        if not _joining.meet_in_job(timeout):
            original(rank, store, timeout)

    distributed_c10d._store_based_barrier = barrier


def _extend_monitored_barrier() -> None:
    """torch's own function refuses every back end but gloo by its name."""
    original = dist.monitored_barrier

    @functools.wraps(original)
    def monitored_barrier(group: Any = None, timeout: Any = None, wait_all_ranks: bool = False) -> Any:
        chosen = dist.group.WORLD if group is None else group
        if isinstance(chosen, ProcessGroup):
            return chosen.monitored_barrier(timeout)
        return original(group, timeout, wait_all_ranks)

    dist.monitored_barrier = monitored_barrier
