"""In each attack rank 0 is of job B, and rank 1 is of job A."""

import encodings.idna  # noqa: F401
import os
import re
import signal
import socket
import threading
import time
from collections.abc import Callable
from typing import Any

import torch.distributed as dist
from forked import STRANGER, TMP, allow_unread_prefixes, become_stranger, expect, file, finish, fork, mount, sh, tcp

import sennit


def is_refused(what: str, store: Callable[[int], Any], stranger: Any = None, host: int = 0) -> None:
    expect("refused", what, [0, 1], store, beside=stranger and (host, lambda: (become_stranger(), stranger())))


def as_stranger(command: str) -> None:
    sh(f"setpriv --reuid {STRANGER} --regid {STRANGER} --clear-groups sh -c '{command}'")


def prefixed(rank: int, store: dist.Store) -> dist.Store:
    return dist.PrefixStore(["job-B", "job-A"][rank], store)


def pass_on(source: socket.socket, target: socket.socket) -> None:
    while data := source.recv(1 << 16):
        target.sendall(data.replace(b"job-A", b"job-B"))


def serve_without_prefixes() -> None:
    server = tcp("localhost", 29500, True)
    forward(29501, ("localhost", server.port))


def forward(port: int, to: tuple[str, int]) -> None:
    tcp(*to)  # This waits for the server.
    listener = socket.create_server(("", port))
    while True:
        ends = listener.accept()[0], socket.create_connection(to)
        for pair in ends, ends[::-1]:
            threading.Thread(target=pass_on, args=pair).start()


def copy_entry(store: dist.Store) -> None:
    store.set("job-A/0/sennit/root/1", store.get("job-B/0/sennit/root/1"))
    for job in "AB":
        store.add(f"job-{job}/store_based_barrier_key:1", 1)


def copy_from_file() -> None:
    copy_entry(store := file("open/shared"))
    copied = set()
    while True:
        for key in set(re.findall(rb"job-B(/0/sennit/marks/\d+)", open(store.path, "rb").read())) - copied:
            store.add("job-A" + key.decode(), 1), copied.add(key)
        time.sleep(0.01)


def slowly(store: dist.Store) -> dist.Store:
    """The stranger has a second between a broadcast and what follows it."""
    broadcast = sennit.Group.async_broadcast
    sennit.Group.async_broadcast = lambda *given: (request := broadcast(*given), request.wait(), time.sleep(1))[0]
    return store


allow_unread_prefixes()
is_refused(
    "prefixes, at the user's own server",
    lambda rank: prefixed(rank, tcp("10.201.0.1", 29502, rank == 0)),
    lambda: copy_entry(tcp("localhost", 29502)),
)
is_refused(
    "prefixes, at the stranger's server", lambda rank: prefixed(rank, tcp("10.201.0.1", 29501)), serve_without_prefixes
)
bystander, _ = fork(0, lambda: (tcp("localhost", 29501, True), time.sleep(100)))
expect(
    "refused",
    "prefixes, at the stranger's server elsewhere, while the user serves that port here",
    [0, 0],
    lambda rank: tcp("localhost", 29501).port and prefixed(rank, tcp("10.201.0.2", 29501)),
    beside=(1, lambda: (become_stranger(), serve_without_prefixes())),
)
os.kill(bystander, signal.SIGKILL)
sh("mkdir -m 777 open far && install -m 666 /dev/null open/shared")
is_refused(
    "prefixes, in a file that all may write", lambda rank: slowly(prefixed(rank, file("open/shared"))), copy_from_file
)

as_stranger("mkdir -m 777 open/B && ln -s B open/A")
is_refused("a linked folder", lambda rank: file(f"open/{'BA'[rank]}/store"))
sh(
    "mkdir -m 1777 sticky && touch sticky/B && ln sticky/B sticky/A"
)  # As anybody may, unless `fs.protected_hardlinks` is set.
is_refused("a hard link", lambda rank: file(f"sticky/{'BA'[rank]}"))


def on_own_disk(_: int) -> dist.Store:
    mount("-t tmpfs none far")
    as_stranger(f"ln -s {TMP}/open/B far/run")
    return file("far/run/other")


is_refused("one path on two machines, linked to a file system that they share", on_own_disk)

is_refused(
    "localhost on two machines",
    lambda rank: tcp("localhost", 29503, rank == 0),
    lambda: forward(29503, ("10.201.0.1", 29503)),
    host=1,
)
finish()
