"""Memory that peers may read, write and update."""

import dataclasses


@dataclasses.dataclass(frozen=True)
class RemoteAddress:
    """A place in a peer's registered memory. Add bytes to it; give it to peers, as by `Job.all_gather`."""

    key: int
    offset: int

    def __add__(self, size_bytes):
        return RemoteAddress(self.key, self.offset + int(size_bytes))


class Region:
    """From `Job.register`. It keeps its array alive, and is open to peers until it is closed or dropped."""

    def __init__(self, core):
        self._core = core
        self.remote = RemoteAddress(*core.remote())

    def close(self):
        """Once this returns, no peer touches the memory."""
        self._core.close()

    def __enter__(self):
        return self

    def __exit__(self, *_):
        self.close()
