"""Tells torch about the back end, and gives it each new group in the form that it can use."""

from __future__ import annotations

import functools
import os
import warnings
from collections.abc import Callable, Iterator
from typing import Any

import torch
import torch.distributed as dist
from torch.distributed.rendezvous import _rendezvous_handlers

from . import _extension, _joining, _older_torch, _signals
from ._calls import Calls
from ._python_group import PythonGroup

_LAUNCHER_VARIABLES = ("SENNIT_JOB_RANK", "PMIX_NAMESPACE", "SLURM_STEP_NUM_TASKS")
_TORCH_VARIABLES = {"RANK": "SENNIT_JOB_RANK", "WORLD_SIZE": "SENNIT_JOB_SIZE", "LOCAL_RANK": "SENNIT_JOB_LOCAL_RANK"}


def register() -> None:
    devices = {"devices": ["cpu"]} if _extension.TORCH_RELEASE >= (2, 1) else {}
    dist.Backend.register_backend("sennit", _create, extended_api=True, **devices)
    if "SENNIT_JOB_RANK" in os.environ:  # Scripts that were written for torchrun read these.
        for theirs, ours in _TORCH_VARIABLES.items():
            os.environ.setdefault(theirs, os.environ.get(ours, "0"))
    if _has_only_a_launcher():
        _rendezvous_handlers["env"] = functools.partial(_rendezvous, _rendezvous_handlers["env"])


def _has_only_a_launcher() -> bool:
    """Whether env:// would fail for want of MASTER_ADDR, although Sennit can find the ranks."""
    return "MASTER_ADDR" not in os.environ and any(name in os.environ for name in _LAUNCHER_VARIABLES)


def _rendezvous(
    torchs: Callable[..., Iterator[Any]], url: str, timeout: Any = dist.default_pg_timeout, **options: Any
) -> Iterator[Any]:
    if _has_only_a_launcher():  # The script may have set MASTER_ADDR since the import.
        return iter([_joining.store_under_launcher(timeout)])
    return torchs(url, timeout=timeout, **options)


def _create(options: Any, _: object) -> object:
    return _adapter()(_joining.create_group(options))


@functools.cache
def _adapter() -> Callable[[Calls], object]:
    _older_torch.fill_gaps()
    if _extension.HAS_BACKENDS:
        try:
            return _extension.load().Backend  # type: ignore[no-any-return]
        except ImportError as error:
            warnings.warn(
                f"Sennit's back end cannot be compiled for PyTorch {torch.__version__}: {error}. Its groups work "
                "without that, but bypass torch's dispatcher, and cannot include a back end for the GPU.",
                stacklevel=1,
            )
    _signals.put_off_handlers_in_backward(_joining.has_joined)
    return PythonGroup
