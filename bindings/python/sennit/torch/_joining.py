"""The job behind torch's process groups, and the two ways to join it.

If torch has found the ranks (env://, tcp://, file:// or a store), rank 0 passes the address of Sennit's bootstrap server
through torch's store. Anybody may read or write that, so the key never goes there. If only a launcher knows the ranks,
Sennit joins first, and gives torch a store that goes through the job.
"""

from __future__ import annotations

import atexit
import contextlib
import itertools
import multiprocessing.util
import os
import secrets
import sys
import weakref
import zlib
from datetime import timedelta
from typing import Any

import torch.distributed as dist

from ..errors import Error, error_for
from ..job import Job, ManualLaunch, join
from ._errors import for_torch
from ._finishers import Finishers
from ._group import ProcessGroup
from ._same_store import host_of, require_same_store
from ._stores import JobStore

# A torch program has no way to wait for room, so the queues are as deep as they can be.
SETTINGS: dict[str, Any] = {"send_queue": 1 << 24, "receive_queue": 1 << 24}


class JoinedJob:
    """A job, and the process groups that have been made from it."""

    def __init__(self, job: Job, from_launcher: bool, survives: bool):
        self.job, self._survives = job, survives
        self.from_launcher = from_launcher  # A launcher's job can be joined only once, so it serves every default group.
        self.groups: weakref.WeakSet[ProcessGroup] = weakref.WeakSet()
        self.default_groups = 0  # How many this epoch has had. torch numbers its groups afresh with each.
        self.store: JobStore | None = None  # torch does not keep the Python half of a store alive.
        self._finishers = None if survives else Finishers(job)  # A surviving job's ranks finish together.
        self.process = os.getpid()
        atexit.register(self._exit)
        # A process that `multiprocessing` has forked runs no `atexit` handlers, and its last messages would be lost.
        self._finalizer = multiprocessing.util.Finalize(None, self._exit, exitpriority=0)

    def make_group(self, name: str, ranks: list[int], timeout: timedelta) -> ProcessGroup:
        self.default_groups += not ranks
        label = zlib.crc32(f"{self.default_groups}/{name}".encode())
        group = ProcessGroup(self.job, self._finishers, ranks or list(range(self.job.size)), label, timeout.total_seconds())
        self.groups.add(group)
        return group

    def has_lost_a_rank(self) -> bool:
        """A rank that has revoked the epoch for an error of its own is told of a failure too, but has lost nobody."""
        channels = [group._channel for group in self.groups]
        return any(each.has_lost_a_rank for each in channels) and not any(each.has_given_up for each in channels)

    def revoke(self) -> None:
        with contextlib.suppress(Error):
            self.job.revoke()

    def close_groups(self) -> None:
        for group in list(self.groups):
            group.close()
        self.groups.clear()
        self.default_groups = 0

    def _exit(self) -> None:
        self.close(has_crashed=_exits_by_error())

    def close(self, has_crashed: bool = False) -> None:
        if os.getpid() == self.process:
            atexit.unregister(self._exit)
            self._finalizer.cancel()
            if self._survives:  # Closing a group amid a call aborts it, and the others would not outlive that.
                self.revoke()
            self.close_groups()
            if has_crashed and not self._survives:  # An orderly close would tell the others that this rank has finished.
                with contextlib.suppress(Error):
                    self.job._core.abort_job()
            elif self._finishers is not None:
                self._finishers.leave_word()
            self.job.close()


def _exits_by_error() -> bool:
    """`multiprocessing` runs its finalizers while the exception is in flight. A prompt's last error has ended nothing."""
    error = sys.exc_info()[1] or (None if hasattr(sys, "ps1") else getattr(sys, "last_value", None))
    return bool(error.code) if isinstance(error, SystemExit) else error is not None


_current: JoinedJob | None = None
_rendezvous_numbers = itertools.count()  # Each rendezvous gets keys of its own.


def adopt(job: Job, from_launcher: bool, survives: bool = False) -> JoinedJob:
    """The process groups that are made from now on belong to this job."""
    global _current
    _current = JoinedJob(job, from_launcher, survives)
    return _current


def has_joined() -> bool:
    return _current is not None and _current.process == os.getpid()


def _launchers_job() -> JoinedJob | None:
    return _current if _current is not None and _current.from_launcher and _current.process == os.getpid() else None


def store_under_launcher(timeout: timedelta) -> tuple[dist.Store, int, int]:
    """What torch's rendezvous gives: a store, the rank and the number of ranks."""
    joined = _launchers_job() or adopt(join(timeout.total_seconds(), **SETTINGS), from_launcher=True)
    joined.store = joined.store or JobStore(joined.job)
    joined.store.set_timeout(timeout)
    return dist.PrefixStore(str(next(_rendezvous_numbers)), joined.store), joined.job.rank, joined.job.size


def meet_in_job(timeout: timedelta) -> bool:
    """A barrier of the job, if the default group is Sennit's. Returns whether it is."""
    if _current is None or not isinstance(dist.group.WORLD, ProcessGroup):
        return False
    try:
        _current.job.world.async_barrier().wait(timeout.total_seconds())
    except Error as error:
        raise for_torch(error, "making a process group") from None
    return True


def _join_through(store: dist.Store, rank: int, size: int, timeout: timedelta) -> Job:
    # The store may outlive a default group, and still hold the entry of an earlier one.
    entry = f"sennit/root/{store.add(f'sennit/joins/{rank}', 1)}"
    if rank == 0:
        nonce = secrets.token_hex(16)
        manual = ManualLaunch(0, size, host_of(store), lambda root: store.set(entry, f"{root} {nonce}"), nonce)
    else:
        root, _, nonce = store.get(entry).decode().partition(" ")
        if not nonce:  # The key itself would let this rank be led into any other job of the user's.
            raise error_for("protocol_error", "torch's store holds an entry that no rank 0 has written")
        manual = ManualLaunch(rank, size, root, nonce=nonce)
    job = join(timeout.total_seconds(), manual=manual, **SETTINGS)
    try:
        require_same_store(job, store, timeout)
    except BaseException:
        job.close()
        raise
    return job


def create_group(options: Any, _: object) -> ProcessGroup:
    """torch calls this on each member of a new group. The default group has an empty list of ranks."""
    ranks = list(options.global_ranks_in_group)
    try:
        if ranks:
            return _create_subgroup(options, ranks)
        joined = _launchers_job()
        if joined is None:
            if _current is not None:
                _current.close()
            joined = adopt(_join_through(options.store, options.group_rank, options.group_size, options.timeout), False)
        return joined.make_group(options.group_id, [], options.timeout)
    except Error as error:
        raise for_torch(error, "making a process group") from None


def _create_subgroup(options: Any, ranks: list[int]) -> ProcessGroup:
    if _current is None or not isinstance(dist.group.WORLD, ProcessGroup):
        raise RuntimeError('a "sennit" group needs a "sennit" default group: call init_process_group("sennit")')
    return _current.make_group(options.group_id, ranks, options.timeout)
