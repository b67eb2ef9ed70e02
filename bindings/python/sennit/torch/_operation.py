"""A call that is under way: how it is waited for, what its timeout does, and what is left to do when it ends."""

from __future__ import annotations

import math
import threading
import time
from typing import Any

import torch

from .._core import Completion
from ..errors import Canceled, Error, PeerFailed, TimedOut, error_for
from ..request import Request
from ._channel import Channel
from ._errors import for_torch
from ._shapes import require_described
from ._tensors import Flat

# A receive from any rank that has waited for so long begins to watch the ranks that could send to it.
_WATCH_PERIOD_SECONDS = 0.5


class Operation:
    """As it is, this is a send. Any thread may wait for it."""

    def __init__(self, channel: Channel, name: str, request: Request[Any], output: Flat | None = None):
        self.channel, self.name, self.request, self.output = channel, name, request, output
        self.timeout = channel.timeout  # Seconds from the start of a wait until the operation is given up.
        self.ended = False
        self.error: Error | None = None
        self._ending = threading.Lock()

    def ends_within(self, seconds: float) -> bool:
        if not self.ended:
            try:
                self._end(self.request.wait(seconds), None)
            except TimedOut:
                return False
            except Error as error:
                self._end(None, error)
        return True

    def give_up(self, waited: float) -> None:
        """Ends it with `TimedOut`."""
        self._end(None, timed_out(waited))

    def result(self) -> list[torch.Tensor]:
        if self.error is not None:
            raise for_torch(self.error)
        return [] if self.output is None else self.output.tensors

    def _end(self, outcome: Any, error: Error | None) -> None:
        with self._ending:
            if self.ended:
                return
            try:
                if error is None:
                    self._succeed(outcome)
            except (Error, RuntimeError) as late:
                error = late if isinstance(late, Error) else error_for("invalid_argument", str(late))
            if error is not None:
                self.channel.has_lost_a_rank |= isinstance(error, PeerFailed)
                self.error = for_torch(error, self.name, self._remark_on(error))
            self.ended = True

    def _succeed(self, outcome: Any) -> None:
        if self.output is not None:
            self.output.write_back()

    def _remark_on(self, error: Error) -> str:
        return ""


class Collective(Operation):
    def __init__(self, channel: Channel, name: str, request: Request[Any], output: Flat | None):
        super().__init__(channel, name, request, output)
        self._number = channel.count_call()

    def _remark_on(self, error: Error) -> str:
        """A rank that times out aborts the group, since the ranks' calls may no longer correspond. It is not the one at
        fault, so all ranks look for who is."""
        if not isinstance(error, (TimedOut, Canceled)):
            return ""
        late = self.channel.ranks_before_call(self._number)
        if isinstance(error, TimedOut):
            self.channel.abort(self.request)
        if not late:
            return ""
        listed = ", ".join(map(str, late))
        return f"; rank {listed} has not made this call" if len(late) == 1 else f"; ranks {listed} have not made this call"


class Receive(Operation):
    source = -1  # The sender's rank in the group, once the receive has succeeded.

    def give_up(self, waited: float) -> None:
        """A message that has matched is landing in the tensor, and its sender will count it as delivered."""
        if self.request.cancel():
            super().give_up(waited)
        else:
            self.ends_within(math.inf)

    def _succeed(self, outcome: Completion) -> None:
        assert self.output is not None and isinstance(outcome.peer, int) and outcome.immediate is not None
        require_described(self.output.tensors[0], outcome.immediate, outcome.peer)
        if outcome.size != self.output.array.nbytes:
            raise error_for("invalid_argument", f"rank {outcome.peer} sent {outcome.size} bytes, and the tensor has "
                                                f"{self.output.array.nbytes}")
        self.source = self.channel.ranks.index(outcome.peer)
        super()._succeed(outcome)


class ReceiveFromAny(Receive):
    """Only a receive that names a peer fails when that peer dies. So this one posts some that no message matches."""

    _watches: list[Request[Completion]] | None = None

    def ends_within(self, seconds: float) -> bool:
        deadline = time.monotonic() + seconds
        while not super().ends_within(min(deadline - time.monotonic(), _WATCH_PERIOD_SECONDS)):
            if seconds > 0 and (failure := self._failure_of_a_sender()) is not None and self.request.cancel():
                self._end(None, failure)
            elif time.monotonic() >= deadline:
                return False
        return True

    def _failure_of_a_sender(self) -> Error | None:
        """A rank that has merely finished is no failure, unless it was the last."""
        with self._ending:
            try:
                if self._watches is None and not self.ended:
                    self._watches = self.channel.watch_others()
            except Error as error:
                return error
            failures = [failure for watch in self._watches or () if (failure := _failure_of(watch)) is not None]
        if failures and len(failures) == len(self.channel.ranks) - 1:
            return failures[0]
        return next((failure for failure in failures if failure.code != "peer_closed"), None)

    def _end(self, outcome: Any, error: Error | None) -> None:
        super()._end(outcome, error)
        for watch in self._watches or ():
            watch.cancel()


def _failure_of(watch: Request[Completion]) -> PeerFailed | None:
    try:
        watch.wait(0)
    except PeerFailed as failure:
        return failure
    except (TimedOut, Canceled):
        pass
    return None


def timed_out(seconds: float) -> Error:
    return error_for("timed_out", f"the timeout of {seconds:g} s has run out")
