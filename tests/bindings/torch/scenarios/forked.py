"""Runs the ranks of small jobs in forked processes, so that torch is imported only once."""

import ctypes
import datetime
import os
import signal
import subprocess
import sys
import traceback
from collections.abc import Callable
from typing import Any, TextIO

import torch
import torch.distributed as dist

import sennit.torch

TMP, TIMEOUT, STRANGER = os.environ["tmp"], datetime.timedelta(seconds=40), 64001
READS_PREFIXES = sennit.torch._extension.HAS_BACKENDS
libc, NETWORK, MOUNTS = ctypes.CDLL(None), 0x40000000, 0x20000


class Wrapped(dist.Store):
    def __init__(self, inner: Any) -> None:
        super().__init__()
        self.inner = inner

    def set(self, key: str, value: Any) -> Any:
        return self.inner.set(key, value)

    def get(self, key: str) -> Any:
        return self.inner.get(key)

    def add(self, key: str, amount: int) -> Any:
        return self.inner.add(key, amount)


class Opaque(Wrapped):
    """Stands for a store that is none of torch's."""

    def __init__(self, inner: Any) -> None:
        super().__init__(type("Client", (), {name: getattr(inner, name) for name in ("set", "get", "add")}))


def allow_unread_prefixes() -> None:
    """The ranks then rely on their other checks, as they do for the prefixes that torch makes."""
    sennit.torch._same_store._is_made_by_torch = lambda: True


def sh(command: str) -> None:
    subprocess.run(command, shell=True, check=True, cwd=TMP)


def tcp(host: str, port: int, serves: bool = False) -> dist.TCPStore:
    return dist.TCPStore(host, port, None, serves, TIMEOUT, False)


def file(name: str) -> dist.FileStore:
    return dist.FileStore(os.path.join(TMP, name), -1)


def mount(arguments: str) -> None:
    assert libc.unshare(MOUNTS) == 0
    sh(f"mount --make-rprivate / && mount {arguments}")


def become_stranger() -> None:
    os.setgroups([]), os.setgid(STRANGER), os.setuid(STRANGER)


def fork(host: int, work: Callable[[], object]) -> tuple[int, TextIO]:
    """Gives the process, and a pipe with what the work has returned."""
    output, into = os.pipe()
    if process := os.fork():
        os.close(into)
        return process, open(output)
    try:
        signal.alarm(100)
        holder = open(f"/run/netlab/{os.environ['NETLAB']}/h{host}.pid").read().strip()
        assert libc.setns(os.open(f"/proc/{holder}/ns/net", os.O_RDONLY), NETWORK) == 0
        os.write(into, str(work()).encode())
    except BaseException:
        os.write(into, traceback.format_exc().encode())
    finally:
        os._exit(0)


def join(rank: int, size: int, store: Callable[[int], Any], name: Any) -> object:
    if name:
        os.environ["SENNIT_JOB_NAME"] = name
    given = store(rank)
    try:
        dist.init_process_group(
            "sennit",
            timeout=TIMEOUT,
            world_size=size,
            rank=rank,
            **{"init_method" if isinstance(given, str) else "store": given},
        )
    except sennit.Error as error:
        return "refused" if "SENNIT_JOB_NAME" in str(error) else error
    dist.all_reduce(total := torch.ones(1), group=dist.new_group(list(range(size))))
    sennit.torch._joining._current.close()
    return "joined" if total == size else total


def expect(
    wanted: str, what: str, hosts: list[int], store: Callable[[int], Any], names: Any = (), beside: Any = None
) -> None:
    """`store` gives a rank's store or its `init_method`. `beside` is a host, and what runs there meanwhile."""
    others = [fork(*beside)] if beside else []
    ranks = [
        fork(host, lambda: join(rank, len(hosts), store, names and names[rank])) for rank, host in enumerate(hosts)
    ]
    results = [output.read() for _, output in ranks]
    for process, _ in ranks + others:
        os.kill(process, signal.SIGKILL), os.waitpid(process, 0)
    print(f"{what}: {', '.join(results)}", flush=True)
    failures.extend([what] * (set(results) != {wanted}))


def finish() -> None:
    sys.exit(f"wrong: {'; '.join(failures)}" if failures else 0)


failures: list[str] = []
