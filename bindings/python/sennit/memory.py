"""Memory that peers may read, write and update."""

from __future__ import annotations

import dataclasses

from . import _core


@dataclasses.dataclass(frozen=True)
class RemoteAddress:
    """A place in a peer's registered memory. Add bytes to it; give it to peers, as by `Job.all_gather`."""

    key: int
    offset: int = 0

    def __add__(self, size_bytes: int) -> RemoteAddress:
        return RemoteAddress(self.key, self.offset + int(size_bytes))


class Region:
    """From `Endpoint.register`. It keeps its array alive, and is open to peers until it is closed or dropped."""

    def __init__(self, core: _core.Region):
        self._core = core
        self.remote = RemoteAddress(*core.remote())

    def close(self) -> None:
        """Once this returns, no peer touches the memory."""
        self._core.close()

    def __enter__(self) -> Region:
        return self

    def __exit__(self, *_: object) -> None:
        self.close()
