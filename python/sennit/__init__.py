"""Reliable messages, remote memory and atomics for clusters, on NumPy arrays and other buffers, without copies.

    job = sennit.join()
    job.send(1, tag, array).wait()      # or: await job.send(1, tag, array)
"""

from ._core import Completion, Op
from ._core import version as __version__
from .errors import (Canceled, Closed, Error, InvalidArgument, PeerFailed, RemoteAccessError, TimedOut, Truncated,
                     TryAgain)
from .job import ANY_PEER, Job, join
from .memory import Region, RemoteAddress
from .request import Request

__all__ = ["ANY_PEER", "Canceled", "Closed", "Completion", "Error", "InvalidArgument", "Job", "Op", "PeerFailed",
           "Region", "RemoteAccessError", "RemoteAddress", "Request", "TimedOut", "Truncated", "TryAgain", "join",
           "__version__"]
