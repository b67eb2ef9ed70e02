"""A process's place in a parallel job, and all that it can do there."""

import pickle
import weakref

import numpy as np

from . import _core
from .errors import error_for
from .memory import Region, RemoteAddress
from .request import Request, seconds

ANY_PEER = -2**31 + 1


def join(timeout=120.0, **settings):
    """Joins the job that a launcher started, or makes a job of one. `providers="udp"` is as SENNIT_PROVIDERS=udp."""
    texts = {name: str(int(value) if isinstance(value, bool) else value) for name, value in settings.items()}
    return Job(_core.Job(texts, seconds(timeout)))


class Job:
    """Peers are ranks. Data is any contiguous buffer, and is not copied: leave it alone until its request ends."""

    def __init__(self, core):
        self._core = core
        self._close = weakref.finalize(self, core.close)  # also runs at exit
        self.rank, self.size = core.rank, core.size

    def send(self, to, tag, data) -> Request:
        """Ends only once the data is in the matching receive's buffer, so post receives before waiting on sends."""
        return Request(self._core, self._core.send(to, tag, data))

    def inject(self, to, tag, data):
        """The buffered send: copies up to 16 KiB and returns. A failure shows in `flush`."""
        self._core.inject(to, tag, data)

    def flush(self, timeout=None):
        """Blocks until all that was injected is delivered."""
        self._core.flush(seconds(timeout))

    def receive(self, source, tag, buffer, ignore=0) -> Request:
        """`source` may be ANY_PEER. Tag bits that are set in `ignore` need not match."""
        return Request(self._core, self._core.receive(source, tag, ignore, buffer))

    def register(self, array, readable=True, writable=True) -> Region:
        """Opens the array to peers that are given the region's `remote`."""
        return Region(self._core.register(array, readable, writable))

    def read(self, source, remote: RemoteAddress, buffer) -> Request:
        return Request(self._core, self._core.read(source, (remote.key, remote.offset), buffer))

    def write(self, to, remote: RemoteAddress, data) -> Request:
        return Request(self._core, self._core.write(to, (remote.key, remote.offset), data))

    def atomic(self, to, remote: RemoteAddress, op: _core.Op, operand, compare=None, fetch=True) -> Request:
        """On a NumPy scalar or up to 4 KiB of array, whose dtype must be the target's. Gives the old values."""
        operand = np.asarray(operand, order="C")
        element = getattr(_core.Type, f"{operand.dtype.kind}{8 * operand.itemsize}", None)
        if element is None or not operand.dtype.isnative:
            raise error_for("unsupported", f"there are no atomics on {operand.dtype}")
        compared = b"" if compare is None else np.full_like(operand, compare)
        fetched = np.empty_like(operand) if fetch else None
        core = self._core.atomic(to, (remote.key, remote.offset), op, element, operand, compared,
                                 fetched if fetch else bytearray())
        return Request(self._core, core, fetched)

    def fetch_add(self, to, remote: RemoteAddress, addend, dtype=np.int64) -> Request:
        """`dtype` is the target's."""
        if np.asarray(addend).dtype.kind == "f" and np.dtype(dtype).kind != "f":
            raise error_for("invalid_argument", f"{addend} is no {np.dtype(dtype)}: give the target's dtype")
        return self.atomic(to, remote, _core.Op.sum, np.asarray(addend, dtype))

    def barrier(self):
        """Blocks until every rank has called it. In an event loop, use `asyncio.to_thread`."""
        self._core.all_gather(b"")

    def all_gather(self, value) -> list:
        """Every rank's value, in rank order. For set-up: it blocks, and the values are pickled."""
        mine = pickle.dumps(value)
        longest = int(np.frombuffer(self._core.all_gather(np.array([len(mine)], np.int64)), np.int64).max())
        gathered = memoryview(self._core.all_gather(mine.ljust(longest)))
        return [pickle.loads(gathered[rank * longest:]) for rank in range(self.size)]

    def refresh(self) -> list:
        """The ranks that have restarted and rejoined since the last call: see `Job::refresh` in sennit/job.hpp."""
        return self._core.refresh()

    def statistics(self) -> dict:
        return self._core.statistics()

    def close(self):
        """Cancels unmatched receives, and gives everything else up to 10 s to finish."""
        self._close()

    def __enter__(self):
        return self

    def __exit__(self, *_):
        self.close()
