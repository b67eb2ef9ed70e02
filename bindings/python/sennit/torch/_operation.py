"""A call that is under way: how it is waited for, what its timeout does, and what is left to do when it ends."""

from __future__ import annotations

import math
import threading
import time
from collections.abc import Sequence
from typing import Any

import torch

from .._collective import CollectiveRequest
from .._core import Completion
from ..errors import Canceled, Error, PeerFailed, TimedOut, error_for
from ..request import Request
from ._channel import Channel
from ._errors import UNEVEN_ROUNDS, for_torch
from ._shapes import require_described
from ._tensors import Flat

# A receive from any rank looks this often whether one of the ranks that could send to it has failed.
_WATCH_PERIOD_SECONDS = 0.5


class Operation:
    """Any thread may wait for it."""

    def __init__(self, channel: Channel, name: str, request: Request[Any], output: Flat | None = None):
        self.channel, self.name, self.request, self.output = channel, name, request, output
        self.outputs = [] if output is None else output.tensors  # The result, once the operation has succeeded.
        self.timeout = channel.timeout  # Seconds from the start of a wait until the operation is given up.
        self.began, self.thread = time.monotonic(), threading.get_ident()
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

    def poll(self, seconds: float) -> bool:
        """As `ends_within`, for a caller that may never make a wait without a timeout of its own."""
        return self.ends_within(seconds)

    def finish(self) -> None:
        """Waits for its end, and gives it up when its timeout has run out."""
        if not self.ends_within(self.timeout):
            self.give_up(self.timeout)

    def give_up(self, waited: float) -> None:
        """Ends it with `TimedOut`."""
        self._end(None, timed_out(waited))

    def result(self) -> list[torch.Tensor]:
        if self.error is not None:
            raise for_torch(self.error)
        return self.outputs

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


class Send(Operation):
    def __init__(self, channel: Channel, peer: int, tag: int, request: Request[Any]):
        super().__init__(channel, f"send to rank {peer}", request)
        self._route = peer, tag

    def give_up(self, waited: float) -> None:
        self.channel.abandoned_sends.add(self._route)
        super().give_up(waited)


class Collective(Operation):
    """A `prelude` is a collective that was started just before, as a part of this call. If it fails, so does this."""

    def __init__(
        self,
        channel: Channel,
        name: str,
        request: Request[Any],
        output: Flat | None,
        prelude: CollectiveRequest[Any] | None = None,
    ):
        super().__init__(channel, name, request, output)
        self.prelude, self._number = prelude, channel.count_call()
        channel.unfinished[self._number] = self

    def ends_within(self, seconds: float) -> bool:
        if self.prelude is None or self.ended:
            return super().ends_within(seconds)
        deadline = time.monotonic() + seconds
        return self.prelude._ended_within(seconds) and super().ends_within(max(deadline - time.monotonic(), 0))

    def poll(self, seconds: float) -> bool:
        if not self.ends_within(seconds) and time.monotonic() - self.began >= self.timeout:
            self.give_up(self.timeout)
        return self.ended

    def late_ranks(self, is_aborted: bool = False) -> list[int]:
        return self.channel.ranks_before_call(self._number, is_aborted)

    def _end(self, outcome: Any, error: Error | None) -> None:
        super()._end(outcome, error)
        self.channel.unfinished.pop(self._number, None)

    def _remark_on(self, error: Error) -> str:
        """A rank that times out aborts the group, since the ranks' calls may no longer correspond. It is not the one at
        fault, so all ranks look for who is."""
        if not isinstance(error, (TimedOut, Canceled)) and error.code != "revoked":
            return ""
        late = self.late_ranks(is_aborted=not isinstance(error, TimedOut))
        if isinstance(error, TimedOut):
            self.channel.abort(self.request)
        if not late:
            return ""
        listed = ", ".join(map(str, late))
        return (
            f"; rank {listed} has not made this call" if len(late) == 1 else f"; ranks {listed} have not made this call"
        )


class LastCollective(Collective):
    """It ends only after some earlier collectives, and fails if one of them does."""

    def __init__(
        self, channel: Channel, name: str, request: Request[Any], output: Flat | None, earlier: list[Operation]
    ):
        self._earlier = earlier
        super().__init__(channel, name, request, output)

    def ends_within(self, seconds: float) -> bool:
        deadline = time.monotonic() + seconds
        return (
            all(each.ends_within(max(deadline - time.monotonic(), 0)) for each in self._earlier) or self.ended
        ) and super().ends_within(max(deadline - time.monotonic(), 0))

    def _end(self, outcome: Any, error: Error | None) -> None:
        super()._end(outcome, error or next((each.error for each in self._earlier if each.error is not None), None))
        self._earlier = []


class Receive(Operation):
    source = -1  # The sender's rank in the group, once the receive has succeeded.
    senders: Sequence[int] = ()  # The members that it may come from.

    def finish(self) -> None:
        """Under `survive`, it also ends once all senders wait for a commit that this thread is to make."""
        channel, deadline = self.channel, time.monotonic() + self.timeout
        if channel.voting_thread != threading.get_ident() or not self.senders:
            return super().finish()
        while not self.ends_within(max(min(deadline - time.monotonic(), _WATCH_PERIOD_SECONDS), 0)):
            if time.monotonic() >= deadline:
                self.give_up(self.timeout)
            elif all(map(channel.waits_for_our_vote, self.senders)) and self.request.cancel():
                reason = f"rank {channel.ranks[self.senders[0]]} has ended its round without sending this message"
                self._end(None, error_for("invalid_argument", UNEVEN_ROUNDS.format(reason)))

    def give_up(self, waited: float) -> None:
        """A message that has matched is landing in the tensor, and its sender will count it as delivered."""
        if self.request.cancel():
            super().give_up(waited)
        else:
            self.ends_within(math.inf)

    def _end(self, outcome: Any, error: Error | None) -> None:
        super()._end(outcome, error)
        self.channel.receives.discard(self)

    def _succeed(self, outcome: Completion) -> None:
        assert self.output is not None and isinstance(outcome.peer, int) and outcome.immediate is not None
        require_described(self.output.tensors[0], outcome.immediate, outcome.peer)
        if outcome.size != self.output.array.nbytes:
            raise error_for(
                "invalid_argument",
                f"rank {outcome.peer} sent {outcome.size} bytes, and the tensor has {self.output.array.nbytes}",
            )
        self.source = self.channel.ranks.index(outcome.peer)
        self.channel.receipts[self.source] += 1
        super()._succeed(outcome)


class ReceiveFromAny(Receive):
    def ends_within(self, seconds: float) -> bool:
        deadline = time.monotonic() + seconds
        while not super().ends_within(min(deadline - time.monotonic(), _WATCH_PERIOD_SECONDS)):
            watches = time.monotonic() - self.began >= _WATCH_PERIOD_SECONDS
            if watches and (failure := self.channel.failure_of_a_sender()) is not None and self.request.cancel():
                self._end(None, failure)
            elif time.monotonic() >= deadline:
                return False
        return True


def timed_out(seconds: float) -> Error:
    return error_for("timed_out", f"the timeout of {seconds:g} s has run out")
