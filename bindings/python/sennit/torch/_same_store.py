"""Checks that the ranks of a job were all given one store.

Whoever can reach the stores of two jobs with one key can copy rank 0's entry from one to the other, and whoever takes a
store's port can pass on every word. So the ranks compare, through the job, what each knows without the store's help:
where its store really is. Jobs may also share a store under different prefixes, which the ranks compare too. Only
the compiled back end can read those. Rank 0 also leaves a mark in the store, a key with a random name, which shows a
prefix that the program's own class adds. Where none of this can be shown, the user must name the job."""

from __future__ import annotations

import gc
import hashlib
import os
import secrets
import traceback
from datetime import timedelta
from typing import Any

import numpy as np
import torch.distributed as dist

from ..errors import error_for
from ..job import Job
from . import _extension, _store_file, _store_server
from ._extension import HAS_BACKENDS

_NAME_VARIABLE = "SENNIT_JOB_NAME"
# Those that torch puts before any store, for the group and from 2.0 on for the device. All jobs have the same.
_TORCHS_PREFIXES = 2 if HAS_BACKENDS else 1
_NOWHERE = 0  # In place of the hash of a place, or of prefixes that need no comparing.
_UNREAD = 1  # In place of the hash of prefixes that cannot be read.


def host_of(store: Any) -> str:
    return str(inner.host) if isinstance(inner := _innermost(store), dist.TCPStore) else ""


def require_same_store(job: Job, store: dist.Store, timeout: timedelta) -> None:
    if job.size == 1:
        return
    world, seconds = job.world, timeout.total_seconds()
    number = np.array([secrets.randbits(63)], np.int64)
    store.add(own_mark := f"sennit/marks/{number[0]}", 1)
    world.async_broadcast(number, 0).wait(seconds)
    try:
        place, vouched_for = _locate(store, own_mark, f"sennit/marks/{number[0]}")
        own, doubt = _hash(place), "the ranks' stores are not seen to be in one place"
    except (LookupError, OSError) as error:
        own, vouched_for, doubt = _NOWHERE, set(), str(error)
    places, prefixes = world.async_all_gather(np.array([own, _hash_of_prefixes(store)], np.int64)).wait(seconds).T
    vouches = set(places.tolist()) <= set(map(_hash, vouched_for))
    if _UNREAD in prefixes:
        vouches, doubt = False, "only the compiled back end of PyTorch 2 can compare the prefixes of a store"
    elif len(set(prefixes) - {_NOWHERE}) > 1:
        vouches, doubt = False, "the ranks have different prefixes there"
    if not world.async_all_reduce(np.array([vouches], np.int64)).wait(seconds)[0]:
        raise error_for(
            "protocol_error",
            f"torch's store may have led to a job that has another store, since {doubt}. "
            f"Set {_NAME_VARIABLE} to a text that all ranks of this job have, and no other job",
        )


def _locate(store: Any, own_mark: str, first_mark: str) -> tuple[str, set[str]]:
    """Where this rank's store is, and all places that it knows to be the same. Raises `LookupError` with a reason for
    doubt."""
    name, inner = os.environ.get(_NAME_VARIABLE), _innermost(store)
    if not name and isinstance(inner, dist.FileStore):
        place = _store_file.locate(inner.path, own_mark, first_mark)  # type: ignore[attr-defined]
    elif store.add(first_mark, 0) == 0:
        raise LookupError("rank 0's mark is not in this one")
    elif name:
        place = f"job {name}"
    elif isinstance(inner, dist.TCPStore):
        return _store_server.locate(inner.host, inner.port, _may_be_shared(store))
    elif isinstance(inner, dist.HashStore):
        place = f"process {os.getpid()} of {_store_server.this_machine()}"
    else:
        raise LookupError("a store of this kind does not show where it is")
    return place, {place}


def _may_be_shared(store: Any) -> bool:
    """Whether anything but the prefixes of the group lies before its `TCPStore`."""
    for _ in range(_TORCHS_PREFIXES):
        store = getattr(store, "underlying_store", None)
    return type(store) is not dist.TCPStore


def _is_made_by_torch() -> bool:
    """Whether torch has made the default store from an address. Its prefixes are then those of every such job."""
    torchs = dist.distributed_c10d
    method = torchs._default_pg_init_method  # It is set only as `init_process_group` ends.
    for frame, _ in traceback.walk_stack(None):
        if frame.f_code.co_name == "init_process_group" and frame.f_globals is vars(torchs):
            method = frame.f_locals["init_method"]
    return str(method).startswith(("env://", "tcp://"))


def _hash(place: str) -> int:
    return int.from_bytes(hashlib.sha256(os.fsencode(place)).digest()[:8], "little", signed=True)


def _hash_of_prefixes(store: Any) -> int:
    if os.environ.get(_NAME_VARIABLE):
        return _NOWHERE
    if not _extension.load.cache_info().currsize:
        # Whoever overhears a `TCPStore` can copy the mark from one prefix to another.
        is_overheard = isinstance(_innermost(store), dist.TCPStore)
        return _UNREAD if is_overheard and _may_be_shared(store) and not _is_made_by_torch() else _NOWHERE
    layers = (each for each in reversed(_layers_of(store)) if isinstance(each, dist.PrefixStore))
    return _hash(os.fsdecode(b"/".join(map(_extension.load().prefix_of, layers))))


def _innermost(store: Any) -> Any:
    """The one store of torch's own kinds that lies behind prefixes and the program's wrappers, or else `None`."""
    found = [each for each in _layers_of(store) if not isinstance(each, dist.PrefixStore)]
    return found[0] if len(found) == 1 else None


def _layers_of(store: Any) -> list[Any]:
    """The stores of torch's own kinds in it, from the outside in."""
    found: list[Any] = []
    parts, seen = [store], {}
    while parts:
        if id(part := parts.pop()) not in seen:
            seen[id(part)] = part
            if isinstance(part, (dist.TCPStore, dist.FileStore, dist.HashStore)):
                found.append(part)
            elif isinstance(part, dist.PrefixStore):
                found.append(part)
                parts.append(part.underlying_store)
            elif isinstance(part, (dist.Store, dict, list, tuple)):
                parts += gc.get_referents(part)
    return found
