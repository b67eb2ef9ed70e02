"""One process group's share of the job: a group for its collectives, and a range of tags for its messages."""

from __future__ import annotations

import collections
import contextlib
import threading
import time
import weakref
from typing import TYPE_CHECKING, Any

import numpy as np

from .._core import Completion
from ..errors import Error, error_for
from ..group import Group
from ..job import Job
from ..memory import RemoteAddress
from ..request import Request
from ._finishers import Finishers

if TYPE_CHECKING:
    from ._operation import Operation

# A tag has the group's label in its upper half. Below that come this bit, which no message has, and torch's own tag.
_UNMATCHED_TAG = 1 << 31
# The other tags with that bit are the store's.
STORE_TAGS = range(_UNMATCHED_TAG + 1, 1 << 32)
# How long a rank that has timed out waits to hear how far the others have come.
_INQUIRY_SECONDS = 1.0
# The words that a rank shows to the members of a group.
_CALLS_WORD, _VOTES_WORD, _FIRST_MEMBERS_WORD = range(3)

# How many more sends than receives this rank has started in the groups of this epoch.
sends_ahead: weakref.WeakKeyDictionary[Job, int] = weakref.WeakKeyDictionary()
_closed_ranks: weakref.WeakKeyDictionary[Job, set[int | str]] = weakref.WeakKeyDictionary()


def _has_closed(job: Job, rank: int) -> bool:
    """Each event comes once, and so is kept for all groups of the job."""
    closed = _closed_ranks.setdefault(job, set())
    with contextlib.suppress(Error):
        while (event := job.next_event()) is not None:
            if event.kind == "closed":
                closed.add(event.peer)
    return rank in closed


class Channel:
    """`ranks` are the members' ranks in the job, and `label` has 32 bits that no other group of the job has.
    If there are `machines`, one for each member, sums are added as if the members were on those."""

    def __init__(
        self, job: Job, finishers: Finishers | None, ranks: list[int], machines: list[int], label: int, timeout: float
    ):
        self.job, self.ranks, self.timeout = job, ranks, timeout
        self.group = Group(job.world._core.subgroup(ranks, label, machines))
        self.closed = False
        self.has_lost_a_rank = False  # Whether an operation has failed with `PeerFailed`.
        self.has_given_up = False  # Whether a collective could not start here, which has failed the others'.
        self.unfinished: dict[int, Operation] = {}  # The collectives that have not ended, by their numbers.
        self.receives: set[Operation] = set()  # Under `survive`, those that have not ended.
        self.abandoned_sends: set[tuple[int, int]] = set()  # The peers and tags of those that have timed out.
        self._label, self._finishers = label, finishers
        self._watches: dict[int, Request[Completion]] = {}
        self._watching = threading.Lock()
        # How many collectives and votes this rank has started. Others can read that even while its program is stuck.
        # Under `survive`, a word for each member follows: the last vote's number, and the sends to it by then.
        words = np.zeros(_FIRST_MEMBERS_WORD + len(ranks) * job._survives, np.int64)
        self._counts, self._sends_at_vote = words, words[_FIRST_MEMBERS_WORD:].view(np.uint32).reshape(-1, 2)
        self._region = job.register(words, writable=False, key=label)
        # By member. Only the receives that have succeeded are counted.
        self.sends, self.receipts = collections.Counter[int](), collections.Counter[int]()
        self.voting_thread = threading.get_ident() if job._survives else None
        # Those that have sent or received, and so may still do so during a vote.
        self._other_threads: set[threading.Thread] = set()

    def count_sends(self, number: int) -> None:
        sends_ahead[self.job] = sends_ahead.get(self.job, 0) + number
        if self.voting_thread not in (None, threading.get_ident()):
            self._other_threads.add(threading.current_thread())

    def begin_vote(self) -> None:
        self._counts[_VOTES_WORD] += 1
        self._forget_ended_threads()

    def _forget_ended_threads(self) -> None:
        self._other_threads -= {each for each in list(self._other_threads) if not each.is_alive()}

    def show_vote(self) -> None:
        """Tells the members that this rank waits in its vote, and so sends no more until they have voted too."""
        self._forget_ended_threads()
        if self._other_threads:
            return
        self._sends_at_vote[:, 1] = [self.sends[member] % (1 << 32) for member in range(len(self.ranks))]
        self._sends_at_vote[:, 0] = self._counts[_VOTES_WORD] % (1 << 32)

    def waits_for_our_vote(self, member: int) -> bool:
        """Whether that member says so, and all of its messages have been received."""
        word = np.zeros(2, np.uint32)
        with contextlib.suppress(Error):
            place = RemoteAddress(self._label) + word.nbytes * (_FIRST_MEMBERS_WORD + self.group.rank)
            self.job.read(self.ranks[member], place, word).wait(_INQUIRY_SECONDS)
            return list(word) == [(self._counts[_VOTES_WORD] + 1) % (1 << 32), self.receipts[member] % (1 << 32)]
        return False

    def tag_for(self, tag: int) -> int:
        if not 0 <= tag < _UNMATCHED_TAG:
            raise error_for("invalid_argument", f"a tag must be from 0 to {_UNMATCHED_TAG - 1}, not {tag}")
        return self._label << 32 | tag

    def peer_for(self, member: int) -> int:
        if not 0 <= member < len(self.ranks):
            raise error_for("invalid_argument", f"the group has {len(self.ranks)} ranks, so there is no rank {member}")
        return self.ranks[member]

    def calls_started(self) -> int:
        return int(self._counts[_CALLS_WORD])

    def count_call(self) -> int:
        number = self._counts[_CALLS_WORD] = self.calls_started() + 1
        return number

    def ranks_before_call(self, number: int, is_aborted: bool) -> list[int]:
        """The ranks in the job that have yet to start this collective. Those that do not answer are left out. One
        that lacks the group has yet to make it, unless it may have dropped it after an abort."""
        calls = np.full(len(self.ranks), number, np.int64)
        reads = {}
        for member, rank in enumerate(self.ranks):
            with contextlib.suppress(Error):
                reads[member] = self.job.read(rank, RemoteAddress(self._label), calls[member : member + 1])
        deadline = time.monotonic() + _INQUIRY_SECONDS
        for member, read in reads.items():
            try:
                read.wait(deadline - time.monotonic())
            except Error as error:
                if error.code == "bad_key" and not is_aborted:
                    calls[member] = 0
        return [rank for rank, started in zip(self.ranks, calls) if started < number]

    def next_rank_if_ahead(self) -> int | None:
        """The next member's rank in the job, if it has started more collectives than this one without having come to
        this one's vote. Its votes are read last, since it may pass the vote and go on at any time."""
        rank = self.ranks[(self.ranks.index(self.job.rank) + 1) % len(self.ranks)]
        with contextlib.suppress(Error):
            is_ahead = self._count_of(rank, _CALLS_WORD) > self.calls_started()
            return rank if is_ahead and self._count_of(rank, _VOTES_WORD) < self._counts[_VOTES_WORD] else None
        return None

    def _count_of(self, rank: int, word: int) -> int:
        count = np.zeros(1, np.int64)
        self.job.read(rank, RemoteAddress(self._label) + count.nbytes * word, count).wait(_INQUIRY_SECONDS)
        return int(count.item())

    def watch_senders(self) -> None:
        """Only a receive that names a peer fails when that peer dies. So this keeps one for each, which no message
        matches."""
        with self._watching:
            if len(self._watches) < len(self.ranks) - 1:
                for rank in set(self.ranks) - {self.job.rank, *self._watches}:
                    self._watches[rank] = self.job.receive(rank, self.tag_for(0) | _UNMATCHED_TAG, bytearray())

    def failure_of_a_sender(self) -> Error | None:
        """A rank that has merely finished is no failure, unless it was the last."""
        for rank in self.ranks:
            if self._finishers is not None and self._finishers.failed[rank]:
                return error_for("peer_unreachable", f"peer {rank} has exited with a status other than 0", rank)
        failures = {
            rank: failure for rank in self.ranks if rank != self.job.rank and (failure := self._failure_of(rank))
        }
        unreachable = {rank for rank, failure in failures.items() if failure.code == "peer_unreachable"}
        if self._finishers is not None:
            silent = unreachable | {rank for rank in self.ranks if self.job._core.is_silent(rank)}
            for rank in unreachable & self._finishers.inquire(self.ranks, silent):
                del failures[rank]
        for rank, failure in failures.items():
            if rank in unreachable and (_has_closed(self.job, rank) or rank in (self._finishers or ())):
                failures[rank] = error_for("peer_closed", f"rank {rank} has finished", rank)  # Before it was watched.
            elif failure.code != "peer_closed":
                with self._watching:  # A peer that was only out of reach may be back for the next receive.
                    self._watches.pop(rank, None)
        worst = min(failures.values(), key=lambda failure: failure.code == "peer_closed", default=None)
        return worst if worst is None or worst.code != "peer_closed" or len(failures) == len(self.ranks) - 1 else None

    def _failure_of(self, rank: int) -> Error | None:
        try:
            self.watch_senders()
            if (watch := self._watches.get(rank)) is not None and watch.done():
                watch.wait()
        except Error as failure:
            return failure
        return None

    def give_up(self) -> None:
        """As `sennit.Group` does for a call that cannot start."""
        with contextlib.suppress(Error):
            if not self.closed:  # Or it might revoke a later epoch.
                self.group._core.check()
                self.has_given_up = True
                self.group._give_up()

    def abort(self, pending: Request[Any]) -> None:
        """Fails the group's collectives on every rank, and waits until the library lets go of that one's tensors."""
        with contextlib.suppress(Error):
            self.group.abort()
            pending.wait()

    def close(self) -> None:
        self.closed = True
        with contextlib.suppress(Error):
            self._region.close()
            for watch in list(self._watches.values()):
                watch.cancel()
