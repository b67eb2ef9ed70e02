"""Lets a DataLoader's workers outlive a notice that goes to all of a job's processes, until their rank has left."""

from __future__ import annotations

import functools
import os
import re
import signal
import sys
from collections.abc import Callable
from typing import Any

from ._core import Endpoint

_WORKERS_MODULE = "torch.utils.data._utils.worker"


def _notice_signal() -> int | None:
    """`join` has refused a text that names no signal."""
    if not (found := re.search(r"(?:SIG)?(\w+)", os.environ.get("SENNIT_JOB_NOTICE", "").upper())):
        return None
    return int(found[1]) if found[1].isdigit() else int(signal.Signals[f"SIG{found[1]}"])


def _work(notice: int, rank_process: int, loop: Callable[..., None], *arguments: Any) -> None:
    """torch's loop begins by setting handlers of its own, and a worker that was not forked has inherited none."""
    handling = sys.modules[_WORKERS_MODULE].signal_handling
    torchs = handling._set_worker_signal_handlers

    def set_handlers() -> None:
        torchs()
        Endpoint.obey_only(notice, rank_process)
        signal.pthread_sigmask(signal.SIG_UNBLOCK, [notice])

    handling._set_worker_signal_handlers = set_handlers
    loop(*arguments)


@functools.cache
def let_workers_outlive_notice() -> None:
    """It does not import torch, which the program may do later or never."""
    if (notice := _notice_signal()) is None:
        return
    import multiprocessing

    processes: Any = multiprocessing.process.BaseProcess
    original = processes.start

    @functools.wraps(original)
    def start(process: Any) -> Any:
        assert notice is not None
        if getattr(getattr(process, "_target", None), "__module__", None) != _WORKERS_MODULE:
            return original(process)
        process._target = functools.partial(_work, notice, os.getpid(), process._target)
        # Workers start with this thread's mask. A fork server would pass it on to all of its later children too.
        method = process._start_method or multiprocessing.get_start_method()
        mask = signal.pthread_sigmask(signal.SIG_BLOCK, [] if method == "forkserver" else [notice])
        try:
            return original(process)
        finally:
            signal.pthread_sigmask(signal.SIG_SETMASK, mask)

    processes.start = start
