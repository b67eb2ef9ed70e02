"""Makes an error of a commit that only some ranks make, which would otherwise wait for ever."""

from __future__ import annotations

import contextlib
from collections.abc import Callable
from typing import Any

import numpy as np

from ..errors import PeerFailed, TimedOut
from ._channel import sends_ahead
from ._errors import UNEVEN_ROUNDS
from ._first_state import broadcast_value
from ._joining import JoinedJob
from ._operation import Collective, Operation, Receive

_FIRST_LOOK_SECONDS, _LONGEST_GAP_SECONDS = 0.5, 8.0

_UNRECEIVED = """a message was sent before this commit and is received only after it, so a failure would lose it. \
Receive each message in the round in which it is sent"""


class RollCall:
    def __init__(self, joined: JoinedJob):
        self._joined = joined
        self.refusal: str | None = None  # It stands even if the program catches it.
        self._all_were_sent = False  # Whether the last vote has found a send for each receive.

    def answer(self, commits: bool = True, wait: bool = True, refusal: str | None = None) -> None:
        """Every rank calls this before each commit, and when `train` has returned. All of them raise any one's
        `refusal`, since they would outlive that rank and go on."""
        self.refusal = self.refusal or self._vote(commits, wait, refusal)
        if self.refusal:
            raise RuntimeError(self.refusal)

    def vote_on(self, attempt: Callable[[], Any], wait: bool = True) -> Any:
        """Answers for a commit, with the attempt's error if there is one."""
        try:
            result = attempt()
        except (TypeError, ValueError, RuntimeError) as error:
            with contextlib.suppress(RuntimeError):
                self.answer(True, wait, str(error))
            raise
        self.answer(True, wait)
        return result

    def pending(self) -> list[Operation]:
        """The loop's collectives and receives that may yet write to a tensor. Other threads keep to no rounds."""
        channels = [group._channel for group in list(self._joined.groups)]
        operations = [each for channel in channels for each in (*channel.unfinished.values(), *channel.receives)]
        return [each for each in operations if not each.ended and each.thread == each.channel.voting_thread]

    def finish(self, pending: list[Operation]) -> None:
        """Follows a vote. It leaves out the receives if one may be for a message of a later round."""
        for each in pending:
            if (
                isinstance(each, Collective)
                and not each.ends_within(_FIRST_LOOK_SECONDS)
                and (late := each.late_ranks())
            ):
                self._joined.revoke()
                self.refusal = UNEVEN_ROUNDS.format(f"rank {late[0]} commits without having started {each.name}")
                raise RuntimeError(self.refusal)
            if self._all_were_sent or not isinstance(each, Receive):
                each.finish()
                each.result()

    def all_say(self, yes: bool) -> bool:
        return not self._joined.job.world.all_reduce(int(not yes))

    def _vote(self, commits: bool, wait: bool, refusal: str | None) -> str | None:
        sends = sends_ahead.get(self._joined.job, 0) if commits else 0
        job, votes = self._joined.job, (commits, not commits, wait, not wait, refusal, sends != 0)
        ranks = np.array([job.rank if each else -1 for each in votes], np.int64)
        request, seconds = job.world.async_all_reduce(ranks, "max"), _FIRST_LOOK_SECONDS
        for group in list(self._joined.groups):
            group._channel.begin_vote()
        while True:
            try:
                committing, returned, waiting, hurrying, refusing, sending = request.wait(seconds)
                break
            except TimedOut:
                seconds = min(2 * seconds, _LONGEST_GAP_SECONDS)
            # If any rank of a group has gone on, then so has the one after some rank that waits here.
            for group in list(self._joined.groups):
                group._channel.show_vote()
                if (ahead := group._channel.next_rank_if_ahead()) is not None:
                    self._joined.revoke()  # A later vote of the others must not meet this one.
                    own = "commits" if commits else "has left `train`"
                    return UNEVEN_ROUNDS.format(
                        f"rank {job.rank} {own} where rank {ahead} has gone on to its next collective"
                    )
        if refusing >= 0:
            with contextlib.suppress(PeerFailed):
                refusal = broadcast_value(job, refusal, int(refusing))
                job.world.barrier()
            return refusal or f"rank {refusing} could not go on from this commit after a failure"
        if min(committing, returned) >= 0:
            return UNEVEN_ROUNDS.format(f"rank {committing} commits where rank {returned} has left `train`")
        if min(waiting, hurrying) >= 0:
            return UNEVEN_ROUNDS.format(f"rank {hurrying} gives `wait=False` where rank {waiting} does not")
        unreceived = job.world.all_reduce(sends) if sending >= 0 else 0
        self._all_were_sent = unreceived == 0
        return _UNRECEIVED if unreceived > 0 else None
