"""Tells torch's stores apart by where they are, which is all of a store that a stranger cannot change.

Whoever can reach the stores of two jobs with one key can copy rank 0's entry from one to the other. So rank 0 names its
store in the entry, that name is mixed into the key, and a rank joins only if it is a name for its own store.
"""

from __future__ import annotations

import ipaddress
import os
import socket
from typing import Any

import torch.distributed as dist

_HERE = "here"


def host_of(store: Any) -> str:
    return str(inner.host) if isinstance(inner := _innermost(store), dist.TCPStore) else ""


def name_of(store: Any) -> str:
    inner: Any = _innermost(store)
    if isinstance(inner, dist.TCPStore):
        return f"tcp {inner.port} {_HERE if _HERE in _addresses_of(inner.host) else 'elsewhere'} {inner.host}"
    return f"file {_path_of(inner)}" if isinstance(inner, dist.FileStore) else "other"


def is_name_for(name: str, store: Any, root: str) -> bool:
    """Whether the rank 0 at the address `root` means this store by that name."""
    inner: Any = _innermost(store)
    kind, _, place = name.partition(" ")
    if isinstance(inner, dist.FileStore):
        return kind == "file" and "\0" not in place and os.path.realpath(place) == os.path.realpath(_path_of(inner))
    if not isinstance(inner, dist.TCPStore):
        return kind == "other"
    match name.split(" "):
        case ["tcp", port, where, host] if port == str(inner.port):
            theirs = set() if _names_any_machine(host) else _addresses_of(host)
            if where == _HERE:
                theirs |= _addresses_of(root.rpartition(":")[0].strip("[]"))
            return not theirs.isdisjoint(_addresses_of(inner.host))
    return False


def _innermost(store: Any) -> Any:
    while isinstance(store, dist.PrefixStore):
        store = store.underlying_store
    return store


def _path_of(file_store: Any) -> str:
    return str(os.path.abspath(file_store.path))


def _names_any_machine(host: str) -> bool:
    try:
        return ipaddress.ip_address(host).is_loopback or ipaddress.ip_address(host).is_unspecified
    except ValueError:
        return host == "localhost"


def _addresses_of(host: str) -> set[str]:
    """All of this machine's count as one."""
    try:
        found = socket.getaddrinfo(host, 0, type=socket.SOCK_DGRAM)
    except (OSError, ValueError):
        return set()
    return {_HERE if _can_bind(family, address) else str(address[0]) for family, _, _, _, address in found}


def _can_bind(family: socket.AddressFamily, address: Any) -> bool:
    try:
        with socket.socket(family, socket.SOCK_DGRAM) as probe:
            probe.bind(address)
    except OSError:
        return False
    return True
