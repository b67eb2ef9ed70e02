"""Checks that the ranks of a job have all met in one store.

Whoever can reach the stores of two jobs with one key can copy rank 0's entry from one to the other. The stores' addresses
cannot show that, since honest ranks may know one store by different ones. So rank 0 leaves a mark that a stranger cannot
copy, and names it only through the job. It is a key with a random name, as a store does not list its keys. But a `FileStore`
can be read whole, so there it is also a file beside the store's, whose owner a stranger cannot forge.
"""

from __future__ import annotations

import contextlib
import os
import secrets
from datetime import timedelta
from pathlib import Path
from typing import Any

import numpy as np
import torch.distributed as dist

from ..errors import error_for
from ..job import Job

_NO_FILE = -1  # In place of the file's owner.


def host_of(store: Any) -> str:
    return str(inner.host) if isinstance(inner := _innermost(store), dist.TCPStore) else ""


def require_same_store(job: Job, store: dist.Store, timeout: timedelta) -> None:
    path = _path_of(store)
    mark = np.array([secrets.randbits(63), _NO_FILE], np.int64)  # Its number, and its file's owner as rank 0 sees it.
    with contextlib.ExitStack() as cleanup:
        if job.rank == 0:
            store.add(f"sennit/marks/{mark[0]}", 1)
            if path is not None:
                with contextlib.suppress(OSError):  # The store's file may be all that can be written there.
                    (file := _beside(path, mark[0])).touch(0o600, exist_ok=False)
                    cleanup.callback(file.unlink, missing_ok=True)
                    mark[1] = file.lstat().st_uid
        job.world.async_broadcast(mark, 0).wait(timeout.total_seconds())
        number, owner = mark.tolist()
        has_file = path is None or owner == _NO_FILE or _owner_of(_beside(path, number)) in (owner, os.geteuid())
        if not has_file or store.add(f"sennit/marks/{number}", 0) == 0:
            raise error_for("protocol_error", "the entry in torch's store has led to a job that has another store")
        job.world.async_barrier().wait(timeout.total_seconds())


def _beside(path: Path, number: int) -> Path:
    return path.with_name(f"{path.name}.sennit-{number:x}")


def _owner_of(path: Path) -> int | None:
    try:
        return path.lstat().st_uid
    except OSError:
        return None


def _path_of(store: Any) -> Path | None:
    """That of a `FileStore`, unless its file is mounted by itself, and so has nothing beside it."""
    inner: Any = _innermost(store)
    if not isinstance(inner, dist.FileStore):
        return None
    path = Path(getattr(inner, "path"))
    while path.is_symlink() and _owner_of(path) in (0, os.geteuid()):  # A stranger's link may lead to another job's store.
        path = path.parent / path.readlink()
    with contextlib.suppress(OSError):
        if _mount_of(path) != _mount_of(path.parent.resolve()):
            return None
    return path


def _mount_of(path: Path) -> list[str]:
    """`os.path.ismount` misses a file that is mounted from the same file system."""
    descriptor = os.open(path, os.O_PATH | os.O_NOFOLLOW)
    try:
        return [line for line in Path(f"/proc/self/fdinfo/{descriptor}").read_text().splitlines() if line.startswith("mnt_id")]
    finally:
        os.close(descriptor)


def _innermost(store: Any) -> Any:
    while isinstance(store, dist.PrefixStore):
        store = store.underlying_store
    return store
