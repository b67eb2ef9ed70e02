"""Where a `FileStore` is. Honest ranks may know its file by different paths, and a stranger can make two paths lead to
one file."""

from __future__ import annotations

import contextlib
import grp
import os
import pwd
import stat
import sys
import tempfile
from pathlib import Path


def locate(name: str, own_mark: str, first_mark: str) -> str:
    """Others may be able to read the marks, and to swap the file for a moment. So they count only in a file that was
    opened here, and that no stranger can write to."""
    path = Path(name).absolute()
    place, device = _follow(path)
    with open(os.open(path, os.O_RDONLY | os.O_NONBLOCK), "rb") as file:
        status = os.fstat(file.fileno())
        is_own = _is_trusted(status) or status.st_uid == _owner_of_new_files(path.parent)
        if not is_own or _others_may_write(path, status):
            raise LookupError(f"other users may write to {path}")
        if not stat.S_ISREG(status.st_mode) or status.st_nlink != 1 or device not in (None, status.st_dev):
            raise LookupError(f"another user may have linked {path} to it")
        keys = _keys_in(file.read())
    own, first = own_mark.encode(), first_mark.encode()
    if not any(key.removesuffix(own) + first in keys for key in keys if key.endswith(own)):
        raise LookupError("rank 0's mark is not in this one")
    return place


def _follow(path: Path) -> tuple[str, int | None]:
    """The place of a file, and the device that it must be on. If no stranger can change where the ranks' paths lead,
    the user has led them to one file. Otherwise their paths must agree from the first folder in which a stranger could,
    or a mount below it."""
    private = "a private path", None
    found: tuple[str, int | None] = private
    folder, rest = Path("/"), list(path.parts)
    while rest:
        entry = Path(os.path.normpath(folder / rest[0]))
        outer, inner = folder.lstat(), entry.lstat()
        is_sticky = outer.st_mode & stat.S_ISVTX
        is_fixed = _is_trusted(outer) and (not _others_may_write(folder, outer) or is_sticky and _is_trusted(inner))
        if stat.S_ISDIR(inner.st_mode) and inner.st_dev != outer.st_dev:  # A mount point, which cannot be renamed.
            if found is not private:
                found = f"{Path(*rest[1:])} in folder {inner.st_ino}", inner.st_dev
        elif not is_fixed and found is private:
            found = f"{Path(*rest)} in folder {outer.st_ino}", outer.st_dev
        if not stat.S_ISLNK(inner.st_mode):
            folder, rest = entry, rest[1:]
        elif found is private:
            entry.stat()  # This fails if the links form a loop.
            rest[:1] = entry.readlink().parts
        else:
            break
    return found


def _is_trusted(status: os.stat_result) -> bool:
    return status.st_uid in (0, os.geteuid())


def _owner_of_new_files(folder: Path) -> int | None:
    """A file server may know this user by another number."""
    with contextlib.suppress(OSError), tempfile.TemporaryFile(dir=folder) as file:
        return os.fstat(file.fileno()).st_uid
    return None


def _others_may_write(path: Path, status: os.stat_result) -> bool:
    """Many systems give each user a group of their own, and let that write. With an access list the group's bits are a
    mask."""
    if status.st_mode & (stat.S_IWGRP | stat.S_IWOTH) == stat.S_IWGRP:
        with contextlib.suppress(KeyError, OSError):
            user, group = pwd.getpwuid(os.geteuid()).pw_name, grp.getgrgid(status.st_gid)
            return {group.gr_name, *group.gr_mem} != {user} or "system.posix_acl_access" in os.listxattr(path)
    return bool(status.st_mode & (stat.S_IWGRP | stat.S_IWOTH))


def _keys_in(data: bytes) -> set[bytes]:
    """The file has keys and values in turn, each after its length in 4 bytes."""
    fields, end = [], 0
    while end < len(data):
        start = end + 4
        end = start + int.from_bytes(data[end:start], sys.byteorder)
        fields.append(data[start:end])
    return set(fields[::2])
