"""Reliable messages, remote memory and atomics for clusters, on NumPy arrays and other buffers, without copies.

job = sennit.join()                             # a rank of a parallel job
job.send(1, tag, array).wait()                  # or: await job.send(1, tag, array)
total = job.world.all_reduce(array)             # see `Group`

server = sennit.Endpoint("10.0.0.1:7000")       # a service, whose clients come and go
done = await server.receive(sennit.ANY_PEER, tag, array)
await server.send(done.peer, tag, array)
"""

from ._collective import bfloat16
from ._core import ANY_PEER, Completion, Op, PeerEvent
from ._core import version as __version__
from .checkpoint import Checkpoint, Protection, Restored
from .counter import Counter
from .endpoint import Endpoint
from .errors import (
    Canceled,
    Closed,
    DataLost,
    Error,
    InvalidArgument,
    Overtaken,
    PeerFailed,
    RemoteAccessError,
    TimedOut,
    Truncated,
    TryAgain,
    WrittenOff,
)
from .group import Group
from .job import EXIT_RUN_AGAIN, Job, ManualLaunch, Recovery, Team, join
from .memory import OwnedRegion, Region, RemoteAddress, RemoteArray
from .peers import Identity, Peers
from .request import Request

__all__ = [
    "ANY_PEER",
    "EXIT_RUN_AGAIN",
    "Canceled",
    "Closed",
    "Completion",
    "Counter",
    "Endpoint",
    "Error",
    "Group",
    "InvalidArgument",
    "Job",
    "Op",
    "Overtaken",
    "PeerEvent",
    "PeerFailed",
    "Peers",
    "Region",
    "RemoteAccessError",
    "RemoteAddress",
    "RemoteArray",
    "Request",
    "TimedOut",
    "Truncated",
    "TryAgain",
    "WrittenOff",
    "Recovery",
    "Team",
    "Checkpoint",
    "DataLost",
    "Protection",
    "Restored",
    "ManualLaunch",
    "Identity",
    "OwnedRegion",
    "bfloat16",
    "join",
    "__version__",
]
