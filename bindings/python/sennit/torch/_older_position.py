"""Goes on from a commit of a loop over a `DistributedSampler`, which counted the `batch` within its `epoch`."""

from __future__ import annotations

from collections.abc import Callable
from typing import Any

_UNKNOWN = """the state is at step {}, but has no `epoch` and `sample`, or `epoch` and `batch`, to say where that is \
in the data. Go on with `state.steps`"""

_NO_END = """this commit of an earlier release was made after an epoch's last batch, and before the code that ends the \
epoch. For that code to be run, the loop must test `batch.ends_epoch` only once, and change no parameter after that"""


def sample_in(attributes: dict[str, Any], samples_per_round: int, samples: int) -> int:
    """Without `batch`, only a step that has counted whole epochs shows that the commit lies between two."""
    step, rounds = attributes["step"], -(-samples // samples_per_round)
    if {"epoch", "batch"} <= attributes.keys():
        return int(attributes["batch"]) * samples_per_round
    if not step or step != attributes.get("epoch", 0) * rounds:
        raise RuntimeError(_UNKNOWN.format(step))
    return 0


class EndOfEpoch:
    """Stands for `ends_epoch` in a round that is made only for the code that ends the epoch. When the program tests it,
    the state goes back to the commit. `reload` does that, and gives a function whose value changes with the weights."""

    def __init__(self, reload: Callable[[], Callable[[], Any]]):
        self._reload, self._tests = reload, 0

    def __bool__(self) -> bool:
        self._tests += 1
        self._mark = self._reload()
        self._first_mark = self._mark()
        return True

    def end_round(self) -> None:
        if not self._tests:
            self._reload()
        elif self._tests > 1 or self._mark() != self._first_mark:
            raise RuntimeError(_NO_END)
