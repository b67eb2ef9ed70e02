"""Where a `TCPStore` is served. Honest ranks may know its machine by different names, so the connection itself is
asked."""

from __future__ import annotations

import contextlib
import ctypes
import ipaddress
import os
import socket
import sys
from pathlib import Path

Address = ipaddress.IPv4Address | ipaddress.IPv6Address

_libc = ctypes.CDLL(None)
_SOCKET_ADDRESS_BYTES = 28  # Of a `sockaddr_in6`.
_LISTENING, _MAPPED_IPV4 = "0A", "0000000000000000FFFF0000"  # A state and a prefix, as /proc/net/tcp6 shows them.


class _Interface(ctypes.Structure):
    """How a `struct ifaddrs` begins."""

    _fields_ = [
        ("next", ctypes.c_void_p),
        ("name", ctypes.c_char_p),
        ("flags", ctypes.c_uint),
        ("address", ctypes.c_void_p),
    ]


def locate(host: str, port: int, may_be_shared: bool) -> tuple[str, set[str]]:
    """The store's place, and all places that this rank vouches for. Whoever serves a store that jobs share can swap
    their prefixes, so only a rank that sees its own user serve such a store vouches for it."""
    peers, own = _peers_at(port), _own_addresses()
    if len(peers) > 1:  # The program has other connections.
        peers = peers & {_plain(ipaddress.ip_address(each[4][0])) for each in socket.getaddrinfo(host, port)} or peers
    here = this_machine()
    machines = {here if peer.is_loopback or peer in own else str(peer) for peer in peers}
    if len(machines) != 1:
        raise LookupError("this rank's connection to it cannot be found")
    (machine,) = machines

    def place(name: str, version: int, is_shared: bool) -> str:
        return f"port {port} of {name} by IPv{version}, {'with' if is_shared else 'without'} prefixes"

    ways = {(machine, 4), (machine, 6)} | {(str(address), address.version) for address in own if machine == here}
    served = _versions_served_by_own_user(port)
    vouched_for = {
        place(name, version, is_shared)
        for name, version in ways
        for is_shared in (False, True)
        if version in served or not (is_shared or may_be_shared)
    }
    return place(machine, max(peer.version for peer in peers), may_be_shared), vouched_for


def this_machine() -> str:
    """A network namespace counts as a machine."""
    return f"{Path('/proc/sys/kernel/random/boot_id').read_text().strip()} {os.readlink('/proc/thread-self/ns/net')}"


def _peers_at(port: int) -> set[Address]:
    """A Python socket that was made from one of torch's descriptors could change whether that blocks."""
    peers = set()
    for descriptor in os.listdir("/proc/self/fd"):
        peer, size = ctypes.create_string_buffer(_SOCKET_ADDRESS_BYTES), ctypes.c_uint(_SOCKET_ADDRESS_BYTES)
        is_connected = _libc.getpeername(int(descriptor), peer, ctypes.byref(size)) == 0
        if is_connected and peer.raw[2:4] == port.to_bytes(2, "big"):
            peers |= _address_at(ctypes.addressof(peer))
    return peers


def _own_addresses() -> set[Address]:
    first, addresses = ctypes.c_void_p(), set()
    if _libc.getifaddrs(ctypes.byref(first)) == 0:
        following = first.value
        while following:
            interface = _Interface.from_address(following)
            if interface.address:
                addresses |= _address_at(interface.address)
            following = interface.next
        _libc.freeifaddrs(first)
    return addresses


def _address_at(pointer: int) -> set[Address]:
    """That of a `sockaddr`, or none if it is of another family."""
    family = int.from_bytes(ctypes.string_at(pointer, 2), sys.byteorder)
    if family == socket.AF_INET:
        return {ipaddress.IPv4Address(ctypes.string_at(pointer + 4, 4))}
    return {_plain(ipaddress.IPv6Address(ctypes.string_at(pointer + 8, 16)))} if family == socket.AF_INET6 else set()


def _plain(address: Address) -> Address:
    return getattr(address, "ipv4_mapped", None) or address


def _versions_served_by_own_user(port: int) -> set[int]:
    """None, unless this process listens there, or its connections end on this machine in sockets of its own user's or
    root's. torch's server takes both versions of IP, or else only 4, if somebody has the port for 6. A socket that
    anybody has closed is listed as root's, but without an inode."""
    suffix, own_inodes = f":{port:04X}", set()
    for descriptor in os.listdir("/proc/self/fd"):
        with contextlib.suppress(OSError):
            own_inodes.add(os.readlink(f"/proc/self/fd/{descriptor}"))
    connections, accepted, versions, listens = set(), set(), set(), False
    for table, served in ("tcp", {4}), ("tcp6", {4, 6}):
        with contextlib.suppress(FileNotFoundError), open(f"/proc/thread-self/net/{table}") as rows:
            for row in map(str.split, rows):
                local, remote = (end.removeprefix(_MAPPED_IPV4) for end in row[1:3])
                state, owner, inode = row[3], row[7], row[9]
                is_own = f"socket:[{inode}]" in own_inodes
                if is_own and remote.endswith(suffix):
                    connections.add(local)
                if local.endswith(suffix) and inode != "0" and (is_own or int(owner) in (0, os.geteuid())):
                    accepted.add(remote)
                    if state == _LISTENING:
                        versions |= served
                        listens |= is_own
    return versions if listens or (connections and connections <= accepted) else set()
