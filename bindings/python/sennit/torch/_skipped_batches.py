"""A loop finds its way back into an epoch by loading batches and dropping them. This undoes what those have drawn."""

from __future__ import annotations

import weakref
from collections.abc import Callable
from typing import Any

from torch.utils.data import IterableDataset

from ._generators import differ, global_generators, global_states
from ._kinds import GENERATOR

_DRAWN_SINCE = """the batches that `train` has skipped have drawn random numbers, and it has drawn more since. Call \
`state.restore()` once they are skipped"""


def _position_of(iterator: Any) -> tuple[str, int]:
    """What tells its data set from another in any process, and how many batches it has given."""
    try:
        size = len(iterator._dataset)
    except (TypeError, NotImplementedError):
        size = -1
    return f"{type(iterator._dataset).__qualname__} {size}", iterator._num_yielded


class SkippedBatches:
    """Batches count as skipped if a loader comes to its committed position before any step or commit."""

    def __init__(self) -> None:
        self._iterators: weakref.WeakSet[Any] = weakref.WeakSet()
        self._expected: list[tuple[str, int]] = []  # The committed positions, while `train` is on its way back.
        self._before: weakref.WeakKeyDictionary[Any, Any] = weakref.WeakKeyDictionary()  # Each one's first batch.
        self._after: tuple[Any, ...] = ()  # The global generators' states after the last batch of any.
        self.has_drawn_order = False  # Whether those were of a data set that chooses its own order, and have drawn.

    def positions(self) -> list[tuple[str, int]]:
        return self._expected or [_position_of(each) for each in self._iterators if each._num_yielded]

    def expect(self, positions: list[tuple[str, int]]) -> None:
        self._expected = positions

    def forget_draws(self) -> None:
        """Call when the generators have been given the commit's states again."""
        self._before.clear()
        self._after = global_states()

    def fetch(self, iterator: Any, fetch: Callable[[Any], Any]) -> Any:
        if iterator._num_workers:
            return fetch(iterator)
        self._iterators.add(iterator)
        if not self._expected:
            return fetch(iterator)
        before = self._before.setdefault(iterator, now := global_states())
        if _position_of(iterator) in self._expected:
            self._expected = []
            for generator, first, last, present in zip(global_generators(), before, self._after, now):
                if differ(first, last):
                    if differ(last, present):
                        raise RuntimeError(_DRAWN_SINCE)
                    GENERATOR.put(generator, first)
                    self.has_drawn_order |= isinstance(iterator._dataset, IterableDataset)
        batch = fetch(iterator)
        self._after = global_states()
        return batch
