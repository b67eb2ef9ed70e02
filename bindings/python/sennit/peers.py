"""Numbers for addresses."""

from __future__ import annotations

import dataclasses
import socket
from typing import Union

from . import _core
from .errors import error_for

Peer = Union[int, str, "Identity"]
"""A number from `Peers`, which in a job is a rank, an address such as "server.example.org:7000", or an `Identity`."""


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


@dataclasses.dataclass(frozen=True)
class Identity:
    """An address together with the incarnation that is there, from `Endpoint.identity`. A restart makes a new one.

    Pass it on by `Job.all_gather`, or as `str(identity)` or `bytes(identity)`, which C and C++ read too.
    """

    address: str
    incarnation: int

    @classmethod
    def parse(cls, value: str | bytes) -> Identity:
        """Reads what `str` or `bytes` has made of an identity."""
        core = _core.Endpoint
        parts = core.identity_from_text(value) if isinstance(value, str) else core.identity_from_bytes(bytes(value))
        if parts is None:
            raise error_for(
                "invalid_argument",
                f"{value!r} is no identity: give its 32 bytes, or a string such as '192.0.2.7:4000@5f0c9a31d2e47b68'",
            )
        return cls(*parts)

    def __str__(self) -> str:
        return f"{self.address}@{self.incarnation:016x}" if self.incarnation else self.address

    def __bytes__(self) -> bytes:
        return _core.Endpoint.identity_bytes(self.address, self.incarnation)


def _parts_of(who: Identity | str) -> tuple[str, int]:
    if isinstance(who, str) and "@" not in who:
        return resolve(who), 0
    identity = who if isinstance(who, Identity) else Identity.parse(who)
    return resolve(identity.address), identity.incarnation


class Peers:
    """An endpoint's address vector. Inserting sends nothing, and an address that a call names is inserted by itself."""

    def __init__(self, core: _core.Endpoint):
        self._core = core

    def insert(self, address: Identity | str) -> int:
        """Gives the address the lowest free number, or the one that it has already. An identity, or its text, also says
        which incarnation the peer's operations are meant for."""
        return self._core.insert(*_parts_of(address))

    def restarted(self, peer: int, successor: Identity | str) -> None:
        """Says that the peer is now this incarnation. Once it returns, nothing from an earlier one is delivered, and
        that is refused if it still runs. It may block for the peer timeout: see sennit/address_vector.hpp."""
        address, incarnation = _parts_of(successor)
        if not incarnation:
            raise error_for(
                "ambiguous_restart",
                f"'{successor}' names no incarnation: write `restarted(peer, identity)` "
                "with the new endpoint's `identity`",
            )
        self._core.restarted(peer, address, incarnation)

    def forget_keys(self, peer: int) -> None:
        """Says that you hold no chosen key of an incarnation of the peer that has gone, so that later accesses may
        reach such regions of the next one."""
        self._core.forget_keys(peer)

    def replace(self, peer: int, address: str) -> None:
        """Points a number at another address. What is pending stays with the old one."""
        self._core.replace(peer, resolve(address))

    def remove(self, peer: int) -> None:
        self._core.remove(peer)

    def address_of(self, peer: int) -> str | None:
        parts = self._core.identity_of(peer)
        return parts[0] if parts else None

    def identity_of(self, peer: int) -> Identity | None:
        """The peer's address, with the incarnation that was last given for it, or 0."""
        parts = self._core.identity_of(peer)
        return Identity(*parts) if parts else None

    def find(self, address: str) -> int | None:
        return self._core.find(resolve(address))

    def __len__(self) -> int:
        return self._core.peer_count()
