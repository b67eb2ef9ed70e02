"""Lets a DataLoader's workers outlive a notice that goes to all of a job's processes, until their rank has left."""

from __future__ import annotations

import contextlib
import functools
import multiprocessing
import os
import re
import signal
from collections.abc import Callable, Iterator
from typing import Any

from torch.utils.data.dataloader import _MultiProcessingDataLoaderIter

from .._core import Endpoint
from ._wrappers import replaced


def _notice_signal() -> int | None:
    """`join` has refused a text that names no signal."""
    if not (found := re.search(r"(?:SIG)?(\w+)", os.environ.get("SENNIT_JOB_NOTICE", "").upper())):
        return None
    return int(found[1]) if found[1].isdigit() else int(signal.Signals[f"SIG{found[1]}"])


def _start_worker(notice: int, rank_process: int, own: Callable[[int], None] | None, worker: int) -> None:
    """torch has just set a handler of its own, and a worker that was not forked has inherited none."""
    Endpoint.obey_only(notice, rank_process)
    signal.pthread_sigmask(signal.SIG_UNBLOCK, [notice])
    if own is not None:
        own(worker)


@contextlib.contextmanager
def workers_outliving_notice() -> Iterator[None]:
    original, notice = _MultiProcessingDataLoaderIter.__init__, _notice_signal()

    def construct(iterator: Any, loader: Any) -> None:
        assert notice is not None
        # Workers start with this thread's mask. A fork server would pass it on to all of its later children too.
        method = (loader.multiprocessing_context or multiprocessing).get_start_method()
        mask = signal.pthread_sigmask(signal.SIG_BLOCK, [] if method == "forkserver" else [notice])
        try:
            start = functools.partial(_start_worker, notice, os.getpid(), loader.worker_init_fn)
            with replaced(loader, "worker_init_fn", start):
                original(iterator, loader)
        finally:
            signal.pthread_sigmask(signal.SIG_SETMASK, mask)

    with replaced(_MultiProcessingDataLoaderIter, "__init__", original if notice is None else construct):
        yield
