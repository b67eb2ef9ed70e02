"""Honest jobs, none of which has a name unless it is said."""

import os
import time
from collections.abc import Callable
from typing import Any

import torch.distributed as dist
from forked import READS_PREFIXES, TMP, Opaque, Wrapped, expect, file, finish, mount, sh, tcp


def joins(*given: Any, **more: Any) -> None:
    expect("joined", *given, **more)


def joins_behind_prefix(what: str, hosts: list[int], *given: Any, **more: Any) -> None:
    """The job needs a name unless its ranks can read their prefixes."""
    joins(what, hosts, *given, names=() if READS_PREFIXES else "a" * len(hosts), **more)


def urls(*each: str) -> Callable[[int], str]:
    return lambda rank: each[rank]


def serve(port: int) -> Callable[[], object]:
    return lambda: (tcp("localhost", port, True), time.sleep(100))


def by_variables(rank: int) -> str:
    os.environ.update(MASTER_ADDR="10.201.0.1", MASTER_PORT="29600")
    return "env://"


joins("env://", [0, 0, 1], by_variables)
names = (
    "localhost",
    "127.0.0.1",
    "127.0.1.1",
    "0.0.0.0",
    "10.201.0.1",
    "10.201.0.1",
    os.environ["second_adapter"],
    "10.201.0.77",
)
joins("names of one machine", [0, 0, 0, 0, 0, 1, 1, 1], urls(*(f"tcp://{name}:29601" for name in names)))
joins_behind_prefix(
    "IPv6",
    [0, 0, 1, 1],
    lambda rank: dist.PrefixStore(
        "a", tcp(["10.201.0.1", "::1", "fd00::1", "::ffff:10.201.0.1"][rank], 29602, rank == 0)
    ),
)
joins("an address that is translated", [0, 1], lambda _: "tcp://10.201.0.99:29603")
joins_behind_prefix(
    "the same, for a server in another process",
    [0, 1],
    lambda _: dist.PrefixStore("a", tcp("10.201.0.99", 29611)),
    beside=(0, serve(29611)),
)
joins_behind_prefix(
    "a wrapper",
    [0, 1],
    lambda rank: dist.PrefixStore(
        "a", globals().setdefault("kept", Wrapped(dist.PrefixStore("b", tcp("10.201.0.1", 29604, rank == 0))))
    ),
)
joins_behind_prefix(
    "a server beside rank 1",
    [0, 1],
    lambda _: dist.PrefixStore("a", tcp("10.201.0.2", 29605)),
    beside=(1, serve(29605)),
)
joins("a server elsewhere", [0, 0], lambda _: tcp("10.201.0.2", 29606), beside=(1, serve(29606)))
joins(
    "another connection to the same port",
    [0, 1],
    beside=(1, serve(29607)),
    store=lambda rank: globals().update(kept=tcp("10.201.0.2", 29607)) or tcp("10.201.0.1", 29607, rank == 0),
)
joins("one rank", [0], lambda _: Opaque(dist.HashStore()))

sh("mkdir -m 1777 sticky && mkdir -m 2775 project project/run && chown -R 64002:64002 project")
sh("mkdir view && ln -s project/run shortcut && install -m 664 /dev/null touched")
joins("a folder like /tmp", [0, 1], lambda _: f"file://{TMP}/sticky/a")
joins("a wrapped file", [0, 1], lambda _: Wrapped(dist.PrefixStore("a", file("sticky/b"))))
joins(
    "a relative path", [0, 1], lambda rank: os.chdir(f"{TMP}/sticky") or dist.FileStore(["c", "../sticky/c"][rank], -1)
)
joins("a file of the user's own group", [0, 1], lambda _: file("touched"))
joins(
    "a group's folder",
    [0, 1, 1],
    lambda rank: mount("--bind project view") or file(["project/run/a", "shortcut/a", "view/run/a"][rank]),
)
joins(
    "a file system in a group's folder",
    [0, 1],
    lambda _: mount("--bind /dev/shm project/run") or file(f"project/run/{os.environ['NETLAB']}"),
)
os.unlink(f"/dev/shm/{os.environ['NETLAB']}")

for port, wanted, names in (29608, "refused", ()), (29609, "joined", "aa"), (29610, "refused", "ab"):
    expect(
        wanted,
        f"a store of an unknown kind, named {names}",
        [0, 1],
        lambda rank: Opaque(tcp("10.201.0.1", port, rank == 0)),
        names,
    )
finish()
