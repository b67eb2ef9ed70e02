"""A process's place in a parallel job."""

from __future__ import annotations

import contextlib
import sys
import threading
import weakref
from collections.abc import Callable
from typing import Any, NamedTuple, TypeVar

import numpy as np

from . import _core, _values
from ._collective import has_calls_under_way
from ._guard import guarded
from ._loader_workers import let_workers_outlive_notice
from ._loop import seconds
from .endpoint import Endpoint, setting_texts
from .errors import Closed, Error, InvalidArgument
from .group import Group

T = TypeVar("T")
_PIECE_BYTES = 1 << 20
EXIT_RUN_AGAIN: int = _core.Endpoint.EXIT_RUN_AGAIN
"""The exit status of a job that is saved but unfinished, and must be run again: 75."""


class ManualLaunch(NamedTuple):
    """A process's place in a job that no launcher describes: see `ManualLaunch` in sennit/job.hpp."""

    rank: int
    size: int
    root: str = ""
    """For all but rank 0: the address that it has announced. For rank 0 it may name a host on the job's network."""
    announce: Callable[[str], object] | None = None
    """For rank 0: passes an address to the other ranks."""
    nonce: str = ""
    """Mixed into the key, to keep jobs apart. Every rank gives the same, and it need not be secret."""
    on_wait: Callable[[], object] | None = None
    """Called now and then while `join` waits, which it may end by raising."""


def join(
    timeout: float | None = 120.0,
    *,
    survive: bool = False,
    manual: ManualLaunch | None = None,
    first_size: int | None = None,
    team_size: int | None = None,
    teams_redo_lost_work: bool = False,
    **settings: object,
) -> Job:
    """Joins the job that a launcher started, or makes a job of one. `providers="udp"` is as SENNIT_PROVIDERS=udp.
    With `survive`, the job can go on when ranks fail: see `Job.recover`. End such a job with `finish`, or use
    `with`, whose end raises what `finish` does. Only a `finish` within the recovering loop outlives such a failure.

    With `first_size` the job starts with so many of the launcher's ranks, and the others wait here as spares. One that
    is never needed raises `SystemExit(Job.exit_status())`. With `team_size` it is made of teams that fail alone, and
    the `Job` stands for this rank's team. A team that is lost gives `DataLost`, unless `teams_redo_lost_work` says that
    the others do its work. See docs/growing.md."""
    try:
        core = _core.Endpoint.join(
            setting_texts(settings),
            seconds(timeout),
            survive,
            manual,
            first_size or 0,
            team_size or 0,
            teams_redo_lost_work,
        )
    except Closed as error:
        if not survive:
            raise
        raise SystemExit(Job.exit_status()) from error
    if survive:
        let_workers_outlive_notice()
    return Job(core, survive, bool(team_size))


class Recovery(NamedTuple):
    """The same on every survivor."""

    lost: list[int]
    """The ranks that are gone, as they were numbered before."""
    replacements: list[int]
    """The ranks that are new processes, as they are numbered now."""

    @property
    def has_left(self) -> bool:
        """Whether this process has left the job on notice, and should exit with `Job.exit_status()`."""
        return isinstance(self, _Departure)


class _Departure(Recovery):
    """It keeps `Recovery` a pair, as programs unpack it."""


class Team(NamedTuple):
    """One team of a job, as the members have agreed on it."""

    number: int
    """No other team of the job ever has it."""
    epoch: int
    is_running: bool
    """False from a failure or a `resize` until the team has recovered."""
    peers: list[int]
    """Its members in the order of their ranks, as peers of `Job.wide`. It is empty once the team is gone."""


def _close_all(checkpoints: weakref.WeakSet[Any]) -> None:
    for checkpoint in list(checkpoints):
        with contextlib.suppress(Error):  # Another thread is using it, or this is a forked child.
            checkpoint.close()


def _close_at_exit(checkpoints: weakref.WeakSet[Any]) -> None:
    """After an uncaught exception, no disk may keep that news from the other ranks."""
    if not hasattr(sys, "last_value"):
        _close_all(checkpoints)


class Job(Endpoint):
    """From `join`: an endpoint whose peers are the job's ranks. `world` is their `Group`, for collectives."""

    def __init__(self, core: _core.Endpoint, survive: bool = False, has_teams: bool = False):
        self._adopt(core)
        self._wide = Endpoint.__new__(Endpoint) if has_teams else None
        if self._wide is not None:
            self._wide._adopt(core.wide())
        self.world = Group(_core.Group(core))
        self._survives = survive
        self._has_finished = False
        self._checkpoints_on_disk: weakref.WeakSet[Any] = weakref.WeakSet()
        if survive:
            # To the others, leaving without `finish` is a failure.
            self._close.detach()
            self._close = weakref.finalize(self, core.abandon)
        weakref.finalize(self, _close_at_exit, self._checkpoints_on_disk)  # An exit runs the latest first.

    def close(self) -> None:
        """Closes the endpoint and, unless the job survives failures, its groups. Then the process may exit in any
        way. Checkpoints with a folder are closed first, so that their last version is written."""
        _close_all(self._checkpoints_on_disk)
        was_open = self._close.alive
        super().close()
        if self._wide is not None:
            self._wide.close()
        if was_open and not self._survives:
            self._core.close_groups()

    def __exit__(self, exception: object, *_: object) -> None:
        try:
            if self._survives and exception is None:
                with contextlib.suppress(Closed):  # A forked child is no rank.
                    self._close_what_is_done()
                    self.finish()
        finally:
            self.close()

    def _close_what_is_done(self) -> None:
        """Fails the ranks that wait for a call which this one can no longer make."""
        if self._has_finished or threading.active_count() > 1 or has_calls_under_way():
            return
        _close_all(self._checkpoints_on_disk)
        if not self._regions and not self._core.has_pending():
            self._core.close()
        self._core.close_groups()

    @property
    def rank(self) -> int:
        return self._core.rank

    @property
    def size(self) -> int:
        return self._core.size

    @guarded
    def barrier(self) -> None:
        """Blocks until every rank has called it. In an event loop, use `asyncio.to_thread`."""
        self._core.barrier()

    @guarded
    # `allow_pickle` takes instances of any class; no gain in speed was measured. It is off because loading a pickle
    # runs whatever its sender chose. Turn it on only if every holder of the job's key may run code in this process. See
    # journal/bugs/suspected-torch.md.
    def all_gather(self, value: T, *, allow_pickle: bool = False) -> list[T]:
        """Every rank's value, in rank order. For set-up: it blocks. The values must be plain data, unless every rank
        gives `allow_pickle`, and so lets the others run code in it."""
        mine = _values.dumps(value, allow_pickle)
        lengths = np.frombuffer(self._core.all_gather(np.array([len(mine)], np.int64)), np.int64).tolist()
        longest, gathered = max(lengths), [bytearray() for _ in lengths]
        for first in range(0, longest, _PIECE_BYTES):  # So a length that a peer merely claims takes no memory.
            size = min(_PIECE_BYTES, longest - first)
            pieces = memoryview(self._core.all_gather(mine[first : first + size].ljust(size)))
            for rank, data in enumerate(gathered):
                data += pieces[rank * size :][: min(size, max(lengths[rank] - first, 0))]
        return [_values.loads(data, allow_pickle) for data in gathered]

    def _give_up(self) -> None:
        self.world._give_up()

    def refresh(self) -> list[int]:
        """The ranks that have restarted and rejoined since the last call: see `Job::refresh` in sennit/job.hpp."""
        return self._core.refresh()

    @property
    def epoch(self) -> int:
        """How many recoveries the job has had. It is not 0 when a replacement's `join` returns."""
        return self._core.epoch

    def recover(self, wait_for_replacements: float | None = None, timeout: float | None = None) -> Recovery:
        """Call it after `PeerFailed`, which every survivor gets. It agrees on who is gone, waits so many seconds for
        replacements, by default for ever, and then goes on without the missing ranks: the others close up in order.
        Nothing posted before matches anything posted after. Raises `WrittenOff` if the job went on without us."""
        lost, replacements, has_left = self._core.recover(seconds(wait_for_replacements), seconds(timeout))
        return (_Departure if has_left else Recovery)(lost, replacements)

    def revoke(self) -> None:
        """Fails all that is pending on every rank, as a crash would. All must then `recover`."""
        self._core.revoke()

    def finish(self) -> None:
        """Waits for all ranks to call it. It returns on all survivors, or raises `PeerFailed` on all. If it
        raises `DataLost`, the job is over without a team's work."""
        self._core.finish()
        self._has_finished = True

    @staticmethod
    def give_notice() -> None:
        """Says that this process is to leave at the next `resize`, as the signal in SENNIT_JOB_NOTICE does."""
        _core.Endpoint.give_notice()

    @staticmethod
    def exit_status() -> int:
        """The status with which this process should exit: `EXIT_RUN_AGAIN` once all ranks have left on notice with
        their state saved, 1 once the job has lost work, and otherwise 0. An exit with status 0 is turned into it."""
        return _core.Endpoint.exit_status()

    @guarded
    def should_resize(self, size: int | None = None) -> bool:
        """A collective. Whether a rank has had notice, or spares wait while the job has fewer ranks than `size`. By
        default that is the launcher's size, or the `team_size`."""
        return self._core.should_resize(size)

    @property
    def leaving(self) -> list[int]:
        """The ranks that the last `should_resize` of this epoch has found with notice."""
        return self._core.leaving()

    @guarded
    def resize(self, size: int | None = None) -> None:
        """Ends the epoch once every rank has called it. Call `recover` next: the `leaving` ranks then leave, and spares
        are added, as the last ranks, up to `size`."""
        self._core.resize(size)

    @property
    def team(self) -> int:
        """The number of this rank's team, or 0 in a job without teams."""
        return self._core.team

    def teams(self) -> list[Team]:
        """All teams of the job, in the order of their numbers."""
        return [Team(*each) for each in self._core.teams()]

    def next_team_event(self, timeout: float | None = 0) -> Team | None:
        """The oldest unread change of any team, as what the team was just after it. It waits up to `timeout`."""
        event = self._core.next_team_event(seconds(timeout))
        return None if event is None else Team(*event)

    @property
    def wide(self) -> Endpoint:
        """The endpoint that reaches the ranks of all teams, and that no recovery ends."""
        if self._wide is None:
            raise InvalidArgument("this job has no teams: give `join` a `team_size`")
        return self._wide
