"""Refuses a commit from which one of torch's own helpers could not go on as it would have without a failure."""

from __future__ import annotations

import contextlib
import weakref
from collections.abc import Callable, Iterator
from typing import Any

import torch
from torch.nn.parallel import DistributedDataParallel
from torch.utils.data import DataLoader

from ._kinds import Fingerprint
from ._wrappers import replaced

_LOADER = """this commit lies amid an epoch of a DataLoader that has drawn from torch's global generator. After a \
failure it would draw again, which changes the order of the samples or later random numbers. Give it a generator of \
its own, and seed that before each epoch:

    loader = DataLoader(..., generator=torch.Generator())
    loader.generator.manual_seed(state.epoch * dist.get_world_size() + dist.get_rank())"""

_HOOK = """the {} of a communication hook cannot be committed: it has changed, and would start afresh after a failure. \
Use a hook without state, or keep the state in plain containers and tensors that are in `State` when `survive` is \
called"""


class LostState:
    """Serves one call of `train`. `is_committed` tells whether commits restore an object in place."""

    def __init__(self, is_committed: Callable[[Any], bool]) -> None:
        self._is_committed = is_committed
        # The iterators that have drawn from the global generator, each with the state in which it left that.
        self._epochs: weakref.WeakKeyDictionary[Any, torch.Tensor] = weakref.WeakKeyDictionary()
        self._hooks: list[tuple[Any, Any]] = []  # Each hook's state, with its mark when it was registered.
        self.checks_loaders = True  # Until the loop says that it undoes its draws itself.

    @contextlib.contextmanager
    def watching(self) -> Iterator[None]:
        iterate, register = DataLoader.__iter__, vars(DistributedDataParallel)["register_comm_hook"]

        def note_epoch(loader: Any) -> Any:
            before = torch.get_rng_state()
            iterator, after = iterate(loader), torch.get_rng_state()
            if not torch.equal(before, after):
                # A sampler that shuffles is a second user of the generator, even if it has drawn already.
                is_shuffled = isinstance(loader.sampler, torch.utils.data.RandomSampler)
                self._epochs[iterator] = before if is_shuffled else after
            return iterator

        def note_hook(wrapper: Any, state: Any, hook: Any) -> None:
            register(wrapper, state, hook)
            if not self._is_committed(state):
                self._hooks.append((state, self._mark_of(state)))

        with replaced(DataLoader, "__iter__", note_epoch):
            with replaced(DistributedDataParallel, "register_comm_hook", note_hook):
                yield

    def check(self) -> None:
        for iterator, left in self._epochs.items() if self.checks_loaders else ():
            # A second draw is harmless as long as nothing else uses the generator. Persistent workers outlive an epoch.
            if not _is_over(iterator) and not torch.equal(left, torch.get_rng_state()):
                raise RuntimeError(_LOADER)
        for state, mark in self._hooks:
            if self._mark_of(state) != mark:
                raise TypeError(_HOOK.format(type(state).__name__))

    def _mark_of(self, state: Any) -> Any:
        found = Fingerprint(state)
        loose = [each for each in found.parts if isinstance(each, torch.Tensor) and not self._is_committed(each)]
        return found.digest, [(id(each), each._version) for each in loose]


def _is_over(iterator: Any) -> bool:
    try:
        return bool(iterator._num_yielded >= len(iterator))
    except TypeError:  # An iterable data set need not have a length.
        return False
