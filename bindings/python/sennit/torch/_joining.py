"""The job behind torch's process groups, and the two ways to join it.

If torch has found the ranks (env://, tcp://, file:// or a store), rank 0 passes the address of Sennit's bootstrap
server through torch's store. Anybody may read or write that, so the key never goes there. If only a launcher knows the
ranks, Sennit joins first, and gives torch a store that goes through the job."""

from __future__ import annotations

import atexit
import collections
import contextlib
import itertools
import multiprocessing.util
import os
import secrets
import sys
import time
import weakref
import zlib
from datetime import timedelta
from typing import Any

import numpy as np
import torch.distributed as dist

from ..errors import Error, error_for
from ..job import Job, ManualLaunch, join
from ._calls import Calls
from ._channel import Channel
from ._errors import for_torch
from ._finishers import Finishers
from ._same_store import host_of, require_same_store
from ._stores import JobStore

# A torch program has no way to wait for room, so the queues are as deep as they can be.
SETTINGS: dict[str, Any] = {"send_queue": 1 << 24, "receive_queue": 1 << 24}

_ENTRY = "sennit/root/1"  # The key under which the latest rank 0 has left its address and a nonce.
_LOOK_PERIOD_SECONDS = 0.25  # How often a rank that waits for rank 0 reads that again.
_used_entries: set[bytes] = set()  # Those of the jobs that this process has been in.


class JoinedJob:
    """A job, and the process groups that have been made from it."""

    def __init__(self, job: Job, from_launcher: bool, survives: bool):
        self.job, self._survives = job, survives
        self.from_launcher = (
            from_launcher  # A launcher's job can be joined only once, so it serves every default group.
        )
        self.groups: weakref.WeakSet[Calls] = weakref.WeakSet()
        self._made: collections.Counter[str] = collections.Counter()  # This epoch's groups, for each list of ranks.
        self.machines: list[int] = []  # Under `survive`, the machine on which each rank has begun.
        self.store: JobStore | None = None  # torch does not keep the Python half of a store alive.
        self._finishers = None if survives else Finishers(job)  # A surviving job's ranks finish together.
        self.process = os.getpid()
        atexit.register(self._exit)
        # A process that `multiprocessing` has forked runs no `atexit` handlers, and its last messages would be lost.
        self._finalizer = multiprocessing.util.Finalize(None, self._exit, exitpriority=0)

    def make_group(self, ranks: list[int], timeout: timedelta) -> Calls:
        """The members make their groups in the same order. torch's names for them are not unique."""
        self._made[members := str(ranks)] += 1
        label = zlib.crc32(f"{self._made[members]} of {members}".encode())
        machines = [self.machines[rank] for rank in ranks if self.machines]
        channel = Channel(self.job, self._finishers, ranks, machines, label, timeout.total_seconds())
        group = Calls(channel, self.make_group)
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
        self._made.clear()

    def _exit(self) -> None:
        self.close(exits=True)

    def close(self, exits: bool = False) -> None:
        if os.getpid() == self.process:
            atexit.unregister(self._exit)
            self._finalizer.cancel()
            if self._survives:  # Closing a group amid a call aborts it, and the others would not outlive that.
                self.revoke()
            self.close_groups()
            if exits and _exits_by_error() and not self._survives:
                # An orderly close would tell the others that this rank has finished.
                with contextlib.suppress(Error):
                    self.job._core.abort_job()
            elif self._finishers is not None:
                self._finishers.leave_word()
                if exits:
                    self._finishers.report_failed_exit()
            self.job.close()


def _exits_by_error() -> bool:
    """`multiprocessing` runs its finalizers while the exception is in flight. A prompt's last error has ended
    nothing."""
    error = sys.exc_info()[1] or (None if hasattr(sys, "ps1") else getattr(sys, "last_value", None))
    return bool(error.code) if isinstance(error, SystemExit) else error is not None


_current: JoinedJob | None = None
# The jobs of Sennit's groups under a default group of another back end, by their members' ranks in that.
_side_jobs: dict[tuple[int, ...], JoinedJob] = {}
_side_jobs_default: weakref.ref[Any] | None = None  # That default group.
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


def is_sennits(group: Any) -> bool:
    """Whether this is a group of which this rank is a member, and whose CPU tensors go through Sennit. `None` stands
    for the default group."""
    is_member = dist.is_initialized() and dist.get_rank(group) >= 0
    return is_member and not {"sennit", "cpu:sennit"}.isdisjoint(dist.get_backend(group).lower().split(","))


def meet_in_job(timeout: timedelta) -> None:
    assert _current is not None
    try:
        _current.job.world.async_barrier().wait(timeout.total_seconds())
    except Error as error:
        raise for_torch(error, "making a process group") from None


class _Superseded(Exception):
    """Another rank 0 has written its entry."""


def _join_rank_0(store: dist.Store, rank: int, size: int, timeout: float) -> Job:
    """A store may outlive a default group, and under torchrun the processes too. So an entry may be a dead rank's, and
    counts only until the next is written."""
    deadline, next_look = time.monotonic() + timeout, 0.0

    def look() -> None:
        nonlocal next_look
        if time.monotonic() >= next_look:
            next_look = time.monotonic() + _LOOK_PERIOD_SECONDS
            if store.get(_ENTRY) != entry:
                raise _Superseded

    while (seconds := deadline - time.monotonic()) > 0:
        if (entry := store.get(_ENTRY)) in _used_entries:
            time.sleep(_LOOK_PERIOD_SECONDS)
            continue
        root, _, nonce = entry.decode().partition(" ")
        if not nonce:  # The key itself would let this rank be led into any other job of the user's.
            raise error_for("protocol_error", "torch's store holds an entry that no rank 0 has written")
        next_look = time.monotonic() + _LOOK_PERIOD_SECONDS
        try:
            job = join(seconds, manual=ManualLaunch(rank, size, root, nonce=nonce, on_wait=look), **SETTINGS)
            _used_entries.add(entry)
            return job
        except _Superseded:
            pass
        except Error:
            with contextlib.suppress(RuntimeError):  # The store may have gone with rank 0.
                if store.get(_ENTRY) != entry:
                    continue
            raise
    raise error_for("timed_out", f"rank 0 has not made this group after {timeout:g} s")


def _join_through(options: Any) -> Job:
    store, rank, size, timeout = options.store, options.group_rank, options.group_size, options.timeout
    if rank == 0:
        nonce = secrets.token_hex(16)

        def announce(root: str) -> None:
            _used_entries.add(entry := f"{root} {nonce}".encode())
            store.set(_ENTRY, entry)

        job = join(timeout.total_seconds(), manual=ManualLaunch(0, size, host_of(store), announce, nonce), **SETTINGS)
    else:
        job = _join_rank_0(store, rank, size, timeout.total_seconds())
    try:
        require_same_store(job, store, timeout)
    except BaseException:
        job.close()
        raise
    return job


def create_group(options: Any) -> Calls:
    """torch calls this on each member of a new group. The default group has an empty list of ranks."""
    ranks, everyone = list(options.global_ranks_in_group), list(range(options.group_size))
    try:
        if not ranks:
            return _default_job(options).make_group(everyone, options.timeout)
        if _current is not None and (is_sennits(None) or _launchers_job() is not None):
            return _current.make_group(ranks, options.timeout)
        return _side_job(options).make_group(everyone, options.timeout)
    except Error as error:
        raise for_torch(error, "making a process group") from None


def _default_job(options: Any) -> JoinedJob:
    if (joined := _launchers_job()) is not None:
        given, own = (options.group_rank, options.group_size), (joined.job.rank, joined.job.size)
        # A rank whose own number is unchanged must refuse too.
        differs, seconds = np.array([given != own], np.int64), options.timeout.total_seconds()
        if given[1] != own[1] or joined.job.world.async_all_reduce(differs, "max").wait(seconds).any():
            raise error_for(
                "invalid_argument",
                f"this process has joined its launcher's job as rank {own[0]} of {own[1]}, and a later default group "
                "must number all ranks as that does. Use `new_group` for other groups",
            )
        return joined
    if _current is not None:
        _current.close()
    return adopt(_join_through(options), from_launcher=False)


def _side_job(options: Any) -> JoinedJob:
    global _side_jobs_default
    if _side_jobs_default is None or _side_jobs_default() is not dist.group.WORLD:
        while _side_jobs:
            _side_jobs.popitem()[1].close()
        _side_jobs_default = weakref.ref(dist.group.WORLD)
    if (ranks := tuple(options.global_ranks_in_group)) not in _side_jobs:
        _side_jobs[ranks] = JoinedJob(_join_through(options), from_launcher=False, survives=False)
    return _side_jobs[ranks]
