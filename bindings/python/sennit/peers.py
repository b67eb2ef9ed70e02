"""Numbers for addresses."""

from __future__ import annotations

import socket
from typing import Union

from . import _core
from .errors import error_for

Peer = Union[int, str]
"""A number from `Peers`, which in a job is a rank, or an address such as "server.example.org:7000"."""


def resolve(address: str) -> str:
    """Replaces a host name by its IP address, preferring IPv4. This may block, as any lookup of a name does."""
    host, _, port = address.rpartition(":")
    if host.startswith("[") or host.replace(".", "").isdigit() or not host:
        return address
    try:
        family, *_, found = min(socket.getaddrinfo(host, None, type=socket.SOCK_DGRAM), key=lambda entry: entry[0])
    except OSError as error:
        raise error_for("invalid_argument", f"cannot find the host of '{address}': {error}") from None
    return f"{found[0]}:{port}" if family == socket.AF_INET else f"[{found[0]}]:{port}"


class Peers:
    """An endpoint's address vector. Inserting sends nothing, and an address that a call names is inserted by itself."""

    def __init__(self, core: _core.Endpoint):
        self._core = core

    def insert(self, address: str) -> int:
        """Gives the address the lowest free number, or the one that it has already."""
        return self._core.insert(resolve(address))

    def replace(self, peer: int, address: str) -> None:
        """Points a number at another address. What is pending stays with the old one."""
        self._core.replace(peer, resolve(address))

    def remove(self, peer: int) -> None:
        self._core.remove(peer)

    def address_of(self, peer: int) -> str | None:
        return self._core.address_of(peer)

    def find(self, address: str) -> int | None:
        return self._core.find(resolve(address))

    def __len__(self) -> int:
        return self._core.peer_count()
