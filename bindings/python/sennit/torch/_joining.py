"""The job behind torch's process groups, and the two ways to join it.

If torch has found the ranks (env://, tcp://, file:// or a store), rank 0 passes the address of Sennit's bootstrap server
through torch's store. If only a launcher knows them, Sennit joins first, and passes the address of a store.
"""

from __future__ import annotations

import atexit
import multiprocessing.util
import os
import secrets
import weakref
import zlib
from datetime import timedelta
from typing import Any

import torch.distributed as dist

from ..errors import Error
from ..job import Job, ManualLaunch, join
from ._errors import for_torch
from ._group import ProcessGroup


class JoinedJob:
    """A job, and the process groups that have been made from it."""

    def __init__(self, job: Job, from_launcher: bool):
        self.job = job
        self.from_launcher = from_launcher  # A launcher's job can be joined only once, so it serves every default group.
        self.groups: weakref.WeakSet[ProcessGroup] = weakref.WeakSet()
        self.default_groups = 0  # How many this epoch has had. torch numbers its groups afresh with each.
        self.process = os.getpid()
        atexit.register(self.close)
        # A process that `multiprocessing` has forked runs no `atexit` handlers, and its last messages would be lost.
        self._finalizer = multiprocessing.util.Finalize(None, self.close, exitpriority=0)

    def make_group(self, name: str, ranks: list[int], timeout: timedelta) -> ProcessGroup:
        self.default_groups += not ranks
        label = zlib.crc32(f"{self.default_groups}/{name}".encode())
        group = ProcessGroup(self.job, ranks or list(range(self.job.size)), label, timeout.total_seconds())
        self.groups.add(group)
        return group

    def has_lost_a_rank(self) -> bool:
        return any(group.has_lost_a_rank() for group in self.groups)

    def close_groups(self) -> None:
        for group in list(self.groups):
            group.close()
        self.groups.clear()
        self.default_groups = 0

    def close(self) -> None:
        if os.getpid() == self.process:
            atexit.unregister(self.close)
            self._finalizer.cancel()
            self.close_groups()
            self.job.close()


_current: JoinedJob | None = None


def adopt(job: Job, from_launcher: bool) -> JoinedJob:
    """The process groups that are made from now on belong to this job."""
    global _current
    _current = JoinedJob(job, from_launcher)
    return _current


def has_joined() -> bool:
    return _current is not None and _current.process == os.getpid()


def _launchers_job() -> JoinedJob | None:
    return _current if _current is not None and _current.from_launcher and _current.process == os.getpid() else None


def store_under_launcher(timeout: timedelta) -> tuple[dist.Store, int, int]:
    """What torch's rendezvous gives: a store, the rank and the number of ranks."""
    job = (_launchers_job() or adopt(join(timeout.total_seconds()), from_launcher=True)).job
    host = str(job.peers.address_of(0)).rpartition(":")[0].strip("[]")
    store = dist.TCPStore(host, 0, job.size, True, timeout, wait_for_workers=False) if job.rank == 0 else None
    port = int(job.world.broadcast(0 if store is None else store.port))
    return store or dist.TCPStore(host, port, job.size, False, timeout), job.rank, job.size


def _innermost(store: Any) -> Any:
    while isinstance(store, dist.PrefixStore):
        store = store.underlying_store
    return store


def _host_of(store: Any) -> str:
    return str(inner.host) if isinstance(inner := _innermost(store), dist.TCPStore) else ""


def _draw_key(store: Any) -> str:
    """A store in a file keeps every value that it has ever had, so the file is closed to other users first."""
    if isinstance(inner := _innermost(store), dist.FileStore):
        os.chmod(inner.path, 0o600)  # type: ignore[attr-defined]
    return secrets.token_hex(16)


def _join_through(store: dist.Store, rank: int, size: int, timeout: timedelta) -> Job:
    # The store may outlive a default group, and still hold the entry of an earlier one.
    entry = f"sennit/root/{store.add(f'sennit/joins/{rank}', 1)}"
    if rank == 0:
        # The store is not secret, so it carries no key that the user has chosen or that would encrypt.
        own_key = "SENNIT_KEY" in os.environ or os.environ.get("SENNIT_ENCRYPT", "0") != "0"
        key = "" if own_key else _draw_key(store)
        manual = ManualLaunch(0, size, _host_of(store), lambda root: store.set(entry, f"{root} {key}"))
    else:
        root, key = store.get(entry).decode().split(" ")
        manual = ManualLaunch(rank, size, root)
    settings: dict[str, Any] = {"key": key} if key and "SENNIT_KEY" not in os.environ else {}
    job = join(timeout.total_seconds(), manual=manual, **settings)
    if rank == 0:
        store.set(entry, "joined")  # Every rank has the key by now, and nobody who comes later shall find it.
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
    group = _current.make_group(options.group_id, ranks, options.timeout)
    group.barrier().wait()  # torch's own barrier comes next, and would not notice a dead rank.
    return group
