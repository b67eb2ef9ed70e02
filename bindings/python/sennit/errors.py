"""One exception for each kind of failure that a program might handle differently."""

from __future__ import annotations

from ._core import Completion


class Error(Exception):
    """`code` is the name of the C++ `Errc`. If an operation failed, `completion` has its `peer` and `outcome`."""

    codes: tuple[str, ...] = ()
    code: str | None = None
    completion: Completion | None = None


class PeerFailed(Error, ConnectionError):
    """The peer died, left, restarted, refused us or cannot be reached. In a job that survives failures, any rank did.

    Catch this, and not `Error`, before `Job.recover`: any other error is the caller's own, and would come again.
    """

    rank: int | None = None
    """The peer that failed, if it is known and has a number. `Recovery.lost` is what the survivors agree on."""

    codes = (
        "no_route",
        "peer_unreachable",
        "peer_restarted",
        "peer_closed",
        "peer_exited",
        "peer_refused",
        "session_reset",
        "path_drops_data",
        "version_mismatch",
        "protocol_error",
        "revoked",
    )


class WrittenOff(Error):
    """The job has gone on without this process."""

    codes = ("written_off",)


class DataLost(Error):
    """A checkpoint cannot be restored, since more has failed than it had copies for. Every rank gets this."""

    codes = ("data_lost",)


class RemoteAccessError(Error):
    """The target refused a read, write or atomic."""

    codes = ("bad_key", "out_of_bounds", "access_denied", "misaligned")


class InvalidArgument(Error, ValueError):
    """A call or a setting makes no sense."""

    codes = (
        "invalid_argument",
        "unknown_peer",
        "too_large",
        "unsupported",
        "bad_setting",
        "ambiguous_restart",
        "device_memory",
        "values_differ",
    )


class Truncated(Error):
    """The receive buffer was smaller than the message. Both sides get this."""

    codes = ("truncated",)


class Overtaken(Error):
    """The message is whole in the buffer, and `completion` describes it, but a later one was shown before it."""

    codes = ("overtaken",)


class TimedOut(Error, TimeoutError):
    """A wait ran out of time. What it waited for goes on."""

    codes = ("timed_out",)


class TryAgain(Error):
    """The endpoint's queue is full. Wait for an earlier request, then repeat the call."""

    codes = ("try_again",)


class Canceled(Error):
    """By `Request.cancel`, or by closing the endpoint."""

    codes = ("canceled",)


class Closed(Error):
    """The endpoint has been closed."""

    codes = ("closed",)


_KINDS = {code: kind for kind in Error.__subclasses__() for code in kind.codes}


def error_for(code: str, message: str, failed_rank: int | None = None, completion: Completion | None = None) -> Error:
    error = _KINDS.get(code, Error)(message)
    error.code, error.completion = code, completion
    if isinstance(error, PeerFailed):
        error.rank = failed_rank
    return error
