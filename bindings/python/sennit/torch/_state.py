"""The state of a training loop, and the loop itself."""

from __future__ import annotations

import operator
from collections.abc import Callable, Iterable, Iterator
from typing import Any, NoReturn, TypeVar

from torch.utils.data import default_collate

from ._batches import Batch, Dealer
from ._older_position import AFTER_LAST_BATCH, sample_in

T = TypeVar("T")


class Keeper:
    """What a state tells of its loop. This one serves outside `survive`, and keeps nothing."""

    plan: Any = b""  # The `Dealer`'s for the epoch that is under way. Commits hold it.
    older_ranks = 0  # How many made the commit that the job has begun with, if that is of an earlier release.

    def watch(self, readers: list[Any]) -> tuple[Callable[[], Any], Callable[[], bool]]:
        """Returns a function whose value changes with whatever these objects can read of the state, and one that tells
        whether a variable of theirs has got another value since."""
        return tuple, bool

    def restore(self, made_by_train: dict[str, Any], is_told: bool = False) -> None:
        """`is_told` if the program has said that it expects first values."""

    def begin_loop(self) -> bool:
        """Returns whether the state is now that of a commit."""
        return False

    def commit(self, wait: bool, most_ranks: int | None = None) -> None:
        pass

    def end_loop(self) -> None:
        """The loop has run out. A `break` does not lead here."""


class Loop(Iterator[T]):
    def __init__(self, rounds: Iterator[T]):
        self.rounds, self._has_begun = rounds, False

    def __iter__(self) -> Iterator[T]:
        if self._has_begun:
            raise RuntimeError(
                "the state's loop is taken up by a second `for`, but after a failure it would go on in the first. Use "
                "it in one, and tell epochs or updates apart by the step"
            )
        return self

    def __next__(self) -> T:
        self._has_begun = True
        return next(self.rounds)

    def __length_hint__(self) -> NoReturn:
        """`list` and its like ask for this first."""
        raise RuntimeError("a list of the state's loop would commit steps that were never made: use it in a `for`")


class State:
    """What a training loop needs in order to go on, as attributes. After a failure every rank gets its own back, as
    they were before a round of `steps` or `batches`.

    It holds tensors, plain data and random generators. It also holds models, optimizers and whatever else has
    `load_state_dict`, which must be there when `survive` is called, since a replacement needs them too.

    Until its loop begins, every call of `train` finds the whole state as the first call did. Models, optimizers,
    schedulers and generators may be read there, but not their counts of steps. For the rest, `state.first.NAME` is the
    state's own object, which the loop restores in place, and `state.saved.NAME` is a copy of the last commit's.
    """

    __slots__ = ("_keeper", "__dict__", "__weakref__")  # `_keeper` is no part of the state, and so is not in `vars`.
    _keeper: Keeper

    def __init__(self, step: int = 0, **attributes: Any):
        vars(self).update(step=step, **attributes)

    # `wait=False` hides the sending of what differs between ranks, as shards do. It is off because a failure may then
    # lead back two commits. Turn it on where commits are frequent. See journal/cheap-commits.md.
    def steps(self, count: int | None = None, *, every: int = 1, wait: bool = True) -> Iterator[int]:
        """Counts `state.step` up to `count`, or until a `break`, and gives each. A call of `train` has one such loop.

        It commits before the first round, and before each whose step is a multiple of `every`. After a failure it
        begins by going back to the last commit, which undoes what `train` has done to the state until then.

        With `wait=False` a commit's copies travel while training goes on. Until the next commit, a failure may then
        lead back to the one before. All ranks must give the same arguments."""
        _check_interval(every)

        def rounds() -> Iterator[int]:
            is_due = not self._keeper.begin_loop()
            while count is None or self.step < count:
                if is_due:
                    self._keeper.commit(wait)
                yield from self._round(self.step, step=self.step + 1)
                is_due = self.step % every == 0
            self._keeper.end_loop()

        return Loop(rounds())

    def batches(
        self,
        dataset: Any,
        batch_size: int,
        *,
        epochs: int | None = None,
        shuffle: bool | Callable[[int], Iterable[Any]] = True,
        seed: int = 0,
        drop_last: bool = False,
        collate_fn: Callable[[list[Any]], Any] = default_collate,
        every: int = 1,
        wait: bool = True,
        end_older_epoch: Callable[[], object] | None = None,
        **loader_options: Any,
    ) -> Iterator[Batch]:
        """Like `steps`, but gives this rank's batches of so many epochs. `state.epoch` and `state.sample` are the
        position of the whole job, so each sample is used once in each epoch, even if the job shrinks or grows.

        `shuffle` may be a function from the epoch to all of its indices. That function and the data set find the global
        generators seeded from `seed` and the position. Further options, such as `num_workers`, go to a `DataLoader`.
        `end_older_epoch` is called if an earlier release has committed between an epoch's last batch and its end."""
        _check_interval(every)
        dealer = Dealer(dataset, operator.index(batch_size), shuffle, operator.index(seed), drop_last, collate_fn)
        if not loader_options.get("in_order", True):
            raise ValueError("batches that come out of order have no position to go on from")

        def rounds() -> Iterator[Batch]:
            is_committed = self._keeper.begin_loop()
            self._find_position(dealer, is_committed, end_older_epoch)
            if not is_committed:
                self._keeper.commit(wait, dealer.ranks)
            while epochs is None or self.epoch < epochs:
                keeper = self._keeper
                keeper.plan = keeper.plan if self.sample and keeper.plan else dealer.plan_for(self.epoch)
                rest = dealer.rest_of_epoch(self.epoch, self.sample, keeper.plan, loader_options, keeper)
                for batch, sample, left in rest:
                    epoch = self.epoch + batch.ends_epoch
                    yield from self._round(batch, step=self.step + 1, epoch=epoch, sample=sample)
                    if self.step % every == 0 and epoch != epochs:
                        self._keeper.commit(wait, left)
            self._keeper.end_loop()

        return Loop(rounds())

    def restore(self, **made_by_train: Any) -> None:
        """Adds what only `train` can make, such as a sharded model and its optimizer, to the commits. They get what
        their namesakes held at the last one as the loop begins. `train` may call this once, before its loop. For other
        objects than models, optimizers, schedulers and generators, call it as `state.first.restore`."""
        self._keeper.restore(made_by_train)

    def _round(self, value: T, **following: int) -> Iterator[T]:
        """Gives the value to the loop's body, and then moves the position on."""
        before = {name: vars(self)[name] for name in following}
        yield value
        for name, each in before.items():
            if vars(self)[name] != each:
                raise RuntimeError(f"the state's loop counts `state.{name}` itself: remove the line that changes it")
        vars(self).update(following)

    def _find_position(self, dealer: Dealer, is_committed: bool, end_epoch: Callable[[], object] | None) -> None:
        own = vars(self)
        if "sample" not in own and (self.step or is_committed):
            sample = sample_in(own, dealer, self._keeper.older_ranks or dealer.ranks)
            own["sample"] = len(dealer.dataset) if sample is None else sample
            if is_committed and sample is None:
                if end_epoch is None:
                    raise RuntimeError(AFTER_LAST_BATCH)
                end_epoch()
                own.update(epoch=self.epoch + 1, sample=0)
        own.setdefault("epoch", 0)
        own.setdefault("sample", 0)
        if not all(isinstance(own[name], int) and own[name] >= 0 for name in ("epoch", "sample")):
            raise TypeError("`state.batches` keeps its position in `state.epoch` and `state.sample`: rename yours")

    def __getattr__(self, name: str) -> Any:
        if name == "_keeper":
            return Keeper()
        if name == "lost_ranks":
            return ()
        if name in ("first", "saved") and type(self._keeper) is Keeper:
            return self
        raise AttributeError(name)

    def __getstate__(self) -> dict[str, Any]:
        return vars(self)


def _check_interval(every: int) -> None:
    if operator.index(every) < 1:
        raise ValueError(f"a loop cannot commit every {every} steps")
