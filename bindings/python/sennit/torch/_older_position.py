"""Goes on from a commit of a loop over a `DistributedSampler`, which counted the `batch` within its `epoch`."""

from __future__ import annotations

import contextlib
import functools
from collections.abc import Callable, Iterator
from typing import Any

import torch

from ._batches import Dealer
from ._wrappers import replaced

_UNKNOWN = """the state is at step {}, but has no `epoch` and `sample`, or `epoch` and `batch`, to say where that is \
in the data. Give `State` a `sample`, which is how many of the epoch's all ranks have used, or go on with \
`state.steps`"""

_NO_END = """this commit of an earlier release was made after an epoch's last batch, and before the code that ends the \
epoch. For that code to be run, test `batch.ends_epoch` once more after the optimizer's step and the rest of the \
batch's work, and change no parameter after a test"""

_SCHEDULER = getattr(torch.optim.lr_scheduler, "LRScheduler", torch.optim.lr_scheduler._LRScheduler)
_NO_POSITIONS = float, type(None), torch.nn.Module, torch.optim.Optimizer, _SCHEDULER


def sample_in(attributes: dict[str, Any], dealer: Dealer, ranks: int) -> int | None:
    """The position of a job of so many ranks, or `None` if it has used its epoch's last batch."""
    step, epoch, stride = attributes["step"], attributes.get("epoch"), dealer.batch_size * ranks
    if epoch is None:
        raise RuntimeError(_UNKNOWN.format(step))
    samples = len(dealer.order(epoch, dealer.plan_for(epoch)))
    rounds = samples // stride if dealer.drop_last else -(-samples // stride)
    if "batch" in attributes:
        # Every rank needs a sample. The sampler also repeated some for that.
        return min(batch * stride, samples - dealer.ranks) if (batch := int(attributes["batch"])) < rounds else None
    others = (each for name, each in attributes.items() if name not in ("step", "epoch", "lost_ranks"))
    is_between_epochs = step == epoch * rounds if step else all(isinstance(each, _NO_POSITIONS) for each in others)
    if not is_between_epochs:
        raise RuntimeError(_UNKNOWN.format(step))
    return 0


class EndOfEpoch:
    """Stands for `ends_epoch` in a round that is made only for the code that ends the epoch. That code begins at the
    first test after the round's last step of an optimizer, so the state goes back to the commit there. `reload` does
    that, and gives a function whose value changes with the weights."""

    def __init__(self, reload: Callable[[], Callable[[], Any]], originals: Callable[[type], list[Any]]):
        self._reload, self._originals, self._is_due = reload, originals, True
        self._first_counts: list[Any] | None = None  # The schedulers' at the commit, once it has been reloaded.
        self._mark: Callable[[], Any] = tuple
        self._first_mark: Any = ()

    def __bool__(self) -> bool:
        if self._mark() != self._first_mark:
            raise RuntimeError(_NO_END)
        if self._is_due:
            self._is_due, self._mark = False, self._reload()
            self._first_mark, self._first_counts = self._mark(), self._counts()
        return True

    @contextlib.contextmanager
    def round(self) -> Iterator[None]:
        with contextlib.ExitStack() as stack:
            for each in self._originals(torch.optim.Optimizer):
                stack.enter_context(replaced(each, "step", self._noting(each.step)))
            yield
        if self._first_counts is None:
            self._reload()
        # A scheduler's step straight after an optimizer's may belong to the batch or to the epoch.
        elif self._mark() != self._first_mark or (self._is_due and self._counts() != self._first_counts):
            raise RuntimeError(_NO_END)

    def _counts(self) -> list[Any]:
        return [getattr(each, "last_epoch", None) for each in self._originals(_SCHEDULER)]

    def _noting(self, step: Any) -> Any:
        @functools.wraps(step)
        def note(*arguments: Any, **keywords: Any) -> Any:
            self._is_due = True
            return step(*arguments, **keywords)

        return note
