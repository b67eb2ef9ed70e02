"""Jobs share a store, and a stranger stands between it and job A's rank 1. Rank 0 is of job B."""

import encodings.idna  # noqa: F401
import socket
import sys
import threading
import time

import torch.distributed as dist
from forked import allow_unread_prefixes, become_stranger, expect, finish, tcp


def pass_on(source: socket.socket, target: socket.socket, prefix: bytes) -> None:
    """A key follows its length, which has 8 bytes."""
    while source.recv(1, socket.MSG_PEEK):
        time.sleep(0.1)  # A request comes in pieces.
        data = source.recv(1 << 16)
        while (at := data.find(b"/job-A")) >= 8:
            length = int.from_bytes(data[at - 8 : at], sys.byteorder) - 6 + len(prefix)
            data = data[: at - 8] + length.to_bytes(8, sys.byteorder) + prefix + data[at + 6 :]
        target.sendall(data)


def forward(listener: socket.socket, port: int, prefix: bytes) -> None:
    tcp("127.0.0.1", port)  # This waits for the server.
    while True:
        ends = listener.accept()[0], socket.create_connection(("127.0.0.1", port))
        for pair in ends, ends[::-1]:
            threading.Thread(target=pass_on, args=(*pair, prefix)).start()


def take_ipv6() -> None:
    become_stranger()
    forward(socket.create_server(("::", 29500), family=socket.AF_INET6), 29500, b"/job-B")


def behind_stranger(rank: int) -> dist.Store:
    time.sleep(1)
    return dist.PrefixStore(["job-B", "job-A"][rank], tcp(["127.0.0.1", "::1"][rank], 29500, rank == 0))


def serve() -> None:
    become_stranger()
    server = tcp("localhost", 29502, True)
    forward(socket.create_server(("", 29501)), server.port, b"")


allow_unread_prefixes()
expect(
    "refused", "the stranger has the port for IPv6, and job B for IPv4", [0, 0], behind_stranger, beside=(0, take_ipv6)
)
expect(
    "refused",
    "the stranger serves, and only job A has a prefix",
    [0, 1],
    lambda rank: dist.PrefixStore("job-A", tcp("10.201.0.1", 29501)) if rank else tcp("10.201.0.1", 29501),
    beside=(0, serve),
)
finish()
