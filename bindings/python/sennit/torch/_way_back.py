"""Keeps a call of `train` that makes its *way back* to the last commit from computing anything else than an unbroken
one. What cannot matter is undone, and the rest is refused. docs/internals/training.md has the rules."""

from __future__ import annotations

import contextlib
import weakref
from collections.abc import Callable, Container, Iterator
from typing import Any, NamedTuple

import torch

from .. import _values
from ._blame import may_remove_hooks, suspects_between
from ._exits import exits_of
from ._generators import differ
from ._inventory import Inventory
from ._judge import REMEDY_AFTER, Judge
from ._kinds import LEAVES
from ._lost_state import random_sampler_of
from ._own_samplers import OwnSamplers
from ._plain_changes import PlainChanges
from ._plain_values import STATE
from ._preparations import Preparations
from ._route import Route, route_to, uncounted_by
from ._second_try import SecondTry, Tries
from ._sightings import Sightings
from ._skipped_batches import SkippedBatches
from ._source import Place, describe
from ._trail import SET_GRADIENTS, SET_MODES, SET_RATES, Trail, Watched

_NOT_RESTORED = """the `train` that made the last commit used a random generator before its loop, and this one cannot \
go on from there without this line just before its own:

    state.restore()"""

_UNCOUNTED = """at this commit, `state.{0}` is still that of the round that has just trained, which a failure would \
repeat. Give the loop a variable of its own, and add this line before the commit:

    state.{0} = {0} + 1"""

_ONE_MORE = """the loop was to end after the last commit{}, but has gone on from there with one more round. Test for \
its end before it trains, and not after the commit:

    while state.step < steps:"""

_LATE_EXIT = f"""`train` decides only after a commit whether to leave its loop, at {{}}. After a failure it would \
leave that out, and train on. {REMEDY_AFTER}"""


class _Progress(NamedTuple):
    """What commits hold, so that every call of `train` comes to the same routes."""

    commits: int = 0  # How many have followed some training.
    training: Place = ()  # Where it has last trained: by `backward`, or in a program without that, by counting a step.
    has_backward: bool = False
    opening: Place = ()  # Where it has committed before it ever trained.
    moved: tuple[str, ...] = ()  # The integers of `State` that have changed between that training and the commit.
    counters: tuple[str, ...] = ()  # The attributes of `State` that steer the loops around the last commit.
    lasting_hooks: tuple[str, ...] = ()  # As in `SecondTry`.
    is_last: bool = False  # Whether the loop was about to be left.
    leaves_out_code: bool = False  # Whether its route leaves out more than harmless calls.
    left_out: tuple[str, ...] = ()  # As for `keep_settings`.
    exit: str = ""  # Where the loop was about to be left.
    outer_counters: tuple[str, ...] = ()  # Those of the loops that were to go on then.
    used: tuple[str, ...] = ()  # The attributes of `State` that more than the preparations of `train` have used.


class WayBack:
    """Serves one call of `train`. `hooks` names those of its hooks that return a value."""

    def __init__(self, state: Inventory, tries: Tries, hooks: Callable[[], list[str]]) -> None:
        self._state, self._tries = state.root, tries
        self.watched, self.sightings, self.skipped = Watched(state), Sightings(self), SkippedBatches()
        self.trail, self.judge = Trail(self.watched), Judge(self.watched, state.root, self.sightings.frames)
        self._preparations = Preparations(self.watched, self.trail, self.judge)
        self._second_try = SecondTry(tries, self.watched, self.trail, self.judge, hooks)
        self._plain = PlainChanges(self.watched.plain, self.trail, self.judge, self.sightings)
        self.judge.refuse(tries.refusal)
        self._samplers = OwnSamplers(self.watched, self.trail, tries.loaders)
        self._progress, self.route = _Progress(), Route()
        self._integers: dict[str, int] = {}  # Those of `State` at the last training.
        self._marks: dict[str, str] = {}  # From the last commit until `train` next trains.
        self._marked_at: Place = ()
        self._counted_at: Place = ()  # Where a counter has first changed since the commit, so all calls come there.
        self._is_outside = False  # Whether a resumed call has yet to come to the route's entrance.
        self._is_own = self._is_same_job = True  # Whether the commit is this rank's, and of a job of this size.
        # Takes models and the named attributes back to the commit, until `train` is there.
        self.reload: Callable[[Container[str]], None] | None = None
        self._put_settings_back: Callable[[], None] | None = None  # Likewise.
        # For each iterator of a loader: where it was made, and the generators that the loader was given.
        self._loaders: weakref.WeakKeyDictionary[Any, tuple[Place, Any]] = weakref.WeakKeyDictionary()
        self._committed_counters: dict[str, int] = {}
        self._clearings: set[Place] = set()  # Where this call has cleared gradients.
        self._waited_at: set[Place] = set()  # The places of the waits for other ranks since the commit.

    def record(self) -> dict[str, bytearray]:
        first, positions = self._preparations.before_restore, self.skipped.positions()
        return {
            "way back": _values.dumps((False, first, self.judge.spoilt, positions)),
            "route": _values.dumps((self._progress._asdict(), self.route._asdict(), self._preparations.before_loop)),
        }

    def resume(self, commit: Any, is_own: bool, is_same_job: bool) -> None:
        _, before_restore, spoilt, positions = _values.loads(commit["way back"])
        progress, route, before_loop = _values.loads(commit["route"]) if "route" in commit else ({}, {}, {})
        self._progress, self.route = _Progress(**progress), Route(**route)
        self._is_outside, self._is_own, self._is_same_job = bool(self.route.commit), is_own, is_same_job
        self._second_try.first = self._tries.go_back(self._progress.commits)
        self._second_try.lasting_hooks = self._progress.lasting_hooks if is_own and is_same_job else ()
        self.judge.spoilt = spoilt if is_same_job else {}  # The program may have been mended since.
        self.skipped.expect(positions)
        if is_own and (self._is_outside or before_restore):
            self._preparations.resume(before_restore, before_loop)

    @contextlib.contextmanager
    def watching(self) -> Iterator[None]:
        self._begin()
        self._preparations.begin()
        with self.sightings.watching():
            try:
                yield
            finally:  # No commit will judge the last changes, which matter only if there is another call.
                refusal, self.judge.refusal = self.judge.refusal, None
                self._plain.judge(Route(), self._route_until(self._progress.training), ())
                self._tries.refusal, self.judge.refusal = self._tries.refusal or self.judge.refusal, refusal

    @contextlib.contextmanager
    def restoring(self) -> Iterator[None]:
        """Goes round `state.restore()`, where the way back begins anew."""
        self._preparations.end_at_restore()
        with self.sightings.pausing():
            yield
        self.trail.place = self.judge.restored_at = self.sightings.here()
        self._begin()
        self.skipped.forget_draws()

    def note_use(self, name: str, new: Any = None) -> None:
        """Call before an attribute of `State` is read or set."""
        if self.sightings.is_in_train():
            self.trail.reads.add(place := self.sightings.here(), name, value := self._state.get(name))
            if place != self.trail.place and (not self.trail.has_trained or type(value) in LEAVES):
                self._come_to(place)
            if isinstance(new, torch.optim.Optimizer) and new is not value and (path := self.watched.path_of(value)):
                self.trail.add(path, place, place)

    def note_clearing(self) -> None:
        self._clearings.add(self.trail.place)

    def note(self, again: bool = True) -> None:
        if (place := self.sightings.here()) != self.trail.place or again:
            if self.route.leaves_out(place) and place not in self._plain.places and not self._is_outside:
                self._plain.compare(place, self.route)
            self._come_to(place)

    def note_training(self, loss: torch.Tensor | None) -> None:
        """Call before `backward`, and without a loss when `state.step` is about to change."""
        if (loss is None and self._progress.has_backward) or not self.sightings.is_in_train():
            return
        self.note()
        if self._is_outside:  # It is a warm-up.
            return
        if self._progress.is_last and not self.trail.reads.has_trained and self.trail.place < self.route.commit:
            stays = all(self._state.get(e) == self._committed_counters.get(e) for e in self._progress.outer_counters)
            self.judge.refuse(_ONE_MORE.format(self._progress.exit) if self._is_same_job and stays else None)
        self._progress = self._progress._replace(training=self.trail.place, has_backward=loss is not None)
        if not self.trail.has_trained or self._second_try.is_due(self._counters()):
            self._compare_marks(self.trail.place)
            self._try_step(loss=loss)
        self._plain.compare(self.trail.place, self.route)
        self.trail.has_trained, self._marks, self._plain.places = True, {}, []
        self.trail.reads.has_trained = True
        self._samplers.note_training()
        self._integers = {name: each for name, each in self._state.items() if type(each) is int}

    def start_loader(self, iterate: Callable[[Any], Any], loader: Any) -> Any:
        """A loader draws a seed for its workers, even if it has none. Where a resumed call may start one more or less
        often than an unbroken call, both take that draw back."""
        self.note()
        generator, sampler = torch.default_generator, random_sampler_of(loader)
        undoes, before = sampler is None and self._may_be_unmatched(), generator.get_state()
        place, iterator = self.trail.place, self._samplers.start(iterate, loader)
        torch.empty((), dtype=torch.int64).random_(generator=(after_seed := torch.Generator().set_state(before)))
        if undoes and torch.equal(after_seed.get_state(), generator.get_state()):
            generator.set_state(before)
        self.trail.has_loaders_seed |= not torch.equal(before, generator.get_state())
        own = loader.generator, getattr(sampler, "generator", None)
        self._loaders[iterator] = place, own
        self.trail.overlook((generator, *own))  # `LostState` knows whether anything depends on these draws.
        return iterator

    def fetch(self, fetch: Callable[[Any], Any], iterator: Any) -> Any:
        self.note()
        was_fetching, self.trail.is_fetching = self.trail.is_fetching, True
        try:
            with self._samplers.fetching(iterator):
                return self.skipped.fetch(iterator, fetch)
        finally:
            self.trail.overlook(self._loaders[iterator][1] if iterator in self._loaders else ())
            self.note()
            self.trail.is_fetching = was_fetching

    def wait(self, call: Callable[..., Any], *arguments: Any) -> Any:
        """Goes round a call in which a survivor may learn of a failure before it has trained."""
        if self.trail.has_trained or self._is_outside:
            return call(*arguments)
        self.note()
        is_first = (place := self.trail.place) not in self._waited_at
        self._waited_at.add(place)
        if is_first and self._second_try.is_due(self._counters(), place):
            self._try_step(place)
        try:
            return call(*arguments)
        except Exception:
            if is_first and self.route.is_in_step(place):
                self._try_step(place)
            raise

    def undoes_seed_of(self, iterator: Any) -> bool:
        """One that has no position in `State` is left to the stricter rule."""
        place = self._loaders[iterator][0] if iterator in self._loaders else ()
        has_position = bool(self.route.drops) or self.route.rejoins in self.trail.reads.values
        return has_position and place >= self.route.entrance and self.route.may_differ_at(place)

    def prepare_commit(self) -> None:
        """Finds the route to this commit, and judges all changes since the last one."""
        if not self.sightings.is_in_train():
            return
        self.note()
        if self._preparations.awaits_restore:
            raise RuntimeError(_NOT_RESTORED)
        trail, training = self.trail, self._progress.training
        last = self._route_until(self._counted_at, training)
        last_for_values = self._route_until(self._counted_at and max(self._counted_at, last.round_end), training)
        self._plain.compare(trail.place, self.route)
        trail.reads.commits.add(trail.place)
        if self._is_outside:
            self._end_preparations(set())
        elif trail.has_trained or trail.place > self.route.commit:  # Otherwise it lies on the way back to the last one.
            self._find_route()
            self._preparations.settle(self.route)
        self.judge.refuse(self._samplers.refusal_of_commit())
        for change, reads in trail.changes.items():
            if not (change.is_seed and change.end < self.route.rejoins == self.route.commit):  # It leads here again.
                self.judge.judge(change, reads, self.route, last)
        if self._clearings and all(
            last.commit < each < min(last.round_end, last.outer_end) for each in self._clearings
        ):
            self.judge.refuse_left_out("the gradients", min(self._clearings))
        self.judge.settle_doubts(trail.amounts)
        self._judge_values(last_for_values)
        trail.begin()
        self._committed_counters, self._waited_at = self._counters(), set()
        self.reload = self.reload if trail.place < self.route.rejoins else None
        has_more = self._progress.leaves_out_code or self.route.entrance < self.route.rejoins or self.route.drops
        self._marks = self.watched.marks() if has_more else {}
        self._plain.begin(bool(has_more or self.judge.attributes_left_out(self.route)))
        self._marked_at, self._counted_at = trail.place, ()
        if trail.place >= self.route.rejoins:
            self.skipped.expect([])

    def _route_until(self, *places: Place) -> Route:
        """The last commit's, given that all calls come to these places."""
        if goes_on := [each for each in places if self.route.leaves_out(each)]:
            return self.route._replace(outer_end=self.route.round_end if min(goes_on) >= self.route.round_end else ())
        return self.route

    def _judge_values(self, last: Route) -> None:
        first = min(self.route.entrance, last.entrance or self.route.entrance)
        used = {name for place, names in self.trail.reads.values.items() if place >= first for name in names}
        self._progress = self._progress._replace(used=tuple(sorted(used.union(self._progress.used))))
        self._plain.judge(self.route, last, self._progress.used)
        for each in exits_of(last):
            self.judge.refuse(_LATE_EXIT.format(describe(each.place)) if each.tests is None else None)

    def _may_be_unmatched(self) -> bool:
        """Whether only one of a resumed and an unbroken call may come here, and with the commit's random numbers."""
        trail, path = self.trail, self.watched.path_of(torch.default_generator)
        if trail.has_trained or self._counters() != self._committed_counters or trail.is_seeded(path):
            return False
        if self._preparations.awaits_restore or (self._is_outside and path in self._preparations.before_loop):
            return False
        is_once = self.route.entrance < trail.place < self.route.rejoins and trail.reads.is_at_zero(
            trail.place, self._progress.moved
        )
        return self.route.may_differ_at(trail.place) and not (is_once and self.route.rejoins != self.route.commit)

    def _find_route(self) -> None:
        place, reads, progress = self.trail.place, self.trail.reads, self._progress
        if self.trail.has_trained:
            now = {name: each for name, each in self._state.items() if type(each) is int}
            moved = tuple(name for name, was in self._integers.items() if now.get(name) != was)
            progress = progress._replace(commits=progress.commits + 1, moved=moved)
        elif not progress.training:
            progress = progress._replace(opening=place)
        training = () if place == progress.opening and not progress.has_backward else progress.training
        self.route = route_to(place, training, reads, progress.moved)
        if name := uncounted_by(self.route):
            self.judge.refuse(_UNCOUNTED.format(name))
        counters = tuple(sorted(reads.counters_of(place)))
        outer = tuple(each for each in counters if each not in progress.moved)
        exits = (each for each in exits_of(self.route) if each.ends_all or outer)
        with self.sightings.pausing():
            due = next((each for each in exits if each.is_due(self.sightings.frames())), None)
        self._progress = progress._replace(
            is_last=due is not None,
            exit=f", at {describe(due.place)}" if due else "",
            outer_counters=outer if due and not due.ends_all else (),
            counters=counters,
            lasting_hooks=() if may_remove_hooks(place) else tuple(self._second_try.hooks()),
            leaves_out_code=any(map(self.route.leaves_out, suspects_between(place, self.route.outer_end))),
            left_out=tuple(
                sorted(self.judge.attributes_left_out(self.route) & (SET_MODES | SET_GRADIENTS | {SET_RATES}))
            ),
        )

    def _begin(self) -> None:
        self.trail.begin()
        self._plain.begin()
        self._marks, self._marked_at = self.watched.marks(), self.trail.place
        self._second_try.committed = self.watched.all_marks() if self.route.commit or self._second_try.first else {}
        self._committed_counters = self._counters()
        if self.reload and self._is_outside and self.route.rejoins != self.route.commit:
            self._put_settings_back = self.watched.keep_settings(self._progress.left_out, self._is_same_job)

    def _counters(self) -> dict[str, Any]:
        return {name: each for name in ("step", *self._progress.counters) if type(each := self._state.get(name)) is int}

    def _compare_marks(self, place: Place) -> None:
        before, self._marks = self._marks, self._marks and self.watched.marks()
        for path, _ in sorted(before.items() - self._marks.items()):
            self.trail.add(path, self._marked_at, place)
        self._marked_at = place

    def _come_to(self, place: Place) -> None:
        if self._is_outside and place and place[0][0] != self.route.commit[0][0]:  # `train` has been edited.
            self.route, self._is_outside = Route(), False
            self._preparations.awaits_restore |= bool(self._preparations.before_loop)
        route = self.route
        if not self.trail.has_trained and not self._counted_at and self._counters() != self._committed_counters:
            self._counted_at = self.trail.place
        leaves_round = self._marked_at == route.commit != place and not route.leaves_out(place)
        if self._marks and (
            (leaves_round and self._progress.leaves_out_code) or self._marked_at != place == route.rejoins
        ):
            self._compare_marks(place)
        self._compare_values(place)
        changed = self.trail.come_to(place)
        self._preparations.note_arrival()
        if self._is_outside and place >= route.entrance and not self._preparations.awaits_restore:
            self._is_outside = False
            self._end_preparations(set() if place == route.entrance else changed)
        if (
            self._second_try.committed
            and self._second_try.changed_early is None
            and place >= route.rejoins
            and not self._is_outside
        ):
            self._second_try.changed_early = changed = self._second_try.changed_marks()
            if self._is_same_job and self._counters() == self._committed_counters:
                self._refuse_repeats(changed)
            self.reload = self._put_settings_back = None

    def _compare_values(self, place: Place) -> None:
        """Where `train` passes from one stretch of the route to another."""
        if (places := self._plain.places) and (route := self.route).commit and (last := places[-1]) != place:
            leaves = (last == route.commit or route.leaves_out(last)) and not route.leaves_out(place)
            if leaves or place == route.rejoins or last < route.entrance <= place or last < route.rejoins <= place:
                self._plain.compare(place, route)
                if route.is_in_step(place):
                    places.clear()

    def _refuse_repeats(self, changed: set[str]) -> None:
        """A resumed call is back in the commit's round, unless all counters have moved on. Nothing may have changed."""
        is_back = self.route.rejoins == self.route.commit or set(self._progress.counters) - set(self._progress.moved)
        if not self.trail.has_trained:
            self._plain.refuse_all_before(self.route.rejoins if is_back else self.route.entrance, self._progress.used)
        if is_back and self.trail.place == self.route.rejoins:
            states, committed = self.trail.states, self.trail.committed
            drawn = (path for path in self.watched.generators if differ(states[path], committed[path]))
            for path in *drawn, *filter(self.watched.is_trained, sorted(changed)):
                self.judge.note_repeat(path, self.trail.place)

    def _end_preparations(self, in_use: set[str]) -> None:
        """Takes back what they have changed, unless the program has gone to another step by itself."""
        if self._is_own and self._committed_counters == self._counters():
            if self.reload and self.trail.place <= self.route.entrance:
                values = self._plain.changed(self._progress.used) if self._is_same_job else []
                if values or any(map(self.watched.is_trained, self._second_try.changed_marks())):
                    with self.sightings.pausing():
                        self.reload({each.name for each in values if each.home == STATE})
                    self._plain.begin()
                    self.trail.forget(self.watched.schedulers)
                elif self._put_settings_back:
                    self._put_settings_back()
            self._preparations.end_at_loop(self.route, in_use)

    def _try_step(self, place: Place = (), loss: torch.Tensor | None = None) -> None:
        self._second_try.has_drawn = self._preparations.has_drawn_otherwise or self.skipped.has_drawn_order
        self._second_try.note(self._progress.commits, self.route, self._counters(), place, loss)
