"""Refuses a commit from which one of torch's own helpers could not go on as it would have without a failure."""

from __future__ import annotations

import contextlib
import weakref
from collections.abc import Callable, Iterator
from typing import Any

import torch
from torch.nn.parallel import DistributedDataParallel
from torch.utils.data import DataLoader, RandomSampler, SubsetRandomSampler, WeightedRandomSampler

from ._generators import differ, global_states
from ._hook_variables import variables_of
from ._kinds import OPAQUE, Fingerprint, kind_of
from ._own_samplers import samplers_of
from ._wrappers import replaced

_LOADER = """this commit lies within an epoch of a DataLoader that has drawn from torch's global generator. After a \
failure it would draw again, which changes the order of the samples or later random numbers. Give it a generator of \
its own, and seed that before each epoch:

    loader = DataLoader(..., generator=torch.Generator())
    loader.generator.manual_seed(state.epoch * dist.get_world_size() + dist.get_rank())"""

_SAMPLER = """this commit lies within an epoch of a DataLoader whose {0} has drawn from torch's global generator. \
After a failure it would draw again, which changes the order of the samples. Give it and the loader a generator, and \
seed that before each epoch:

    sampler = {0}(..., generator=torch.Generator())
    loader = DataLoader(..., sampler=sampler, generator=sampler.generator)
    loader.generator.manual_seed(state.epoch * dist.get_world_size() + dist.get_rank())"""

_UNSEEDED = """this commit lies within an epoch of a DataLoader whose generator, or its sampler's, was not seeded \
for that epoch. After a failure it would give another order of the samples or other random numbers, even if `State` \
holds it. Seed it just before each epoch:

    generator.manual_seed(state.epoch * dist.get_world_size() + dist.get_rank())"""

_PERSISTENT = """a DataLoader's persistent workers are seeded only once, so after a failure they would change the \
order of the samples or later random numbers. Leave `persistent_workers` out."""

_HOOK = """a communication hook cannot be committed: its state has changed, and would start afresh after a failure. \
Use a hook without state, or keep the state in plain containers and tensors that are in `State` when `survive` is \
called"""


class _WorkerDraws:
    """Finds out whether a loader's workers draw from their global generators. Each worker has a copy of it."""

    def __init__(self, loader: Any) -> None:
        self._init, self._collate = loader.worker_init_fn, loader.collate_fn
        self.seen = torch.zeros(1).share_memory_()
        self._first: tuple[Any, ...] = ()

    def init(self, worker: int) -> None:
        if self._init is not None:
            self._init(worker)
        self._first = global_states()

    def collate(self, samples: Any) -> Any:
        batch = self._collate(samples)
        if differ(global_states(), self._first):
            self.seen += 1
        return batch


def random_sampler_of(loader: Any) -> Any:
    kinds = RandomSampler, SubsetRandomSampler, WeightedRandomSampler
    return next((each for each in samplers_of(loader) if isinstance(each, kinds)), None)


class _Epoch:
    """A new iterator of a loader. After a failure it is made again, and draws other seeds, as the `refusal` says."""

    def __init__(self, loader: Any, refusal: str, changes_order: bool) -> None:
        self._refusal, self._changes_order, self._is_global = refusal, changes_order, loader.generator is None
        self._workers = _WorkerDraws(loader) if loader.num_workers else None
        self._left = torch.empty(0)  # The state in which it left the global generator.

    def begin(self, loader: Any, iterate: Callable[[Any], Any]) -> Any:
        with contextlib.ExitStack() as stack:
            if self._workers is not None:
                stack.enter_context(replaced(loader, "worker_init_fn", self._workers.init))
                stack.enter_context(replaced(loader, "collate_fn", self._workers.collate))
            iterator = iterate(loader)
        self._left = torch.default_generator.get_state()
        return iterator

    def check(self, is_undone: bool) -> None:
        """A second draw is harmless if nothing depends on the seeds, and it `is_undone` or nothing else has used that
        generator."""
        is_shared = (
            self._is_global and not is_undone and not torch.equal(self._left, torch.default_generator.get_state())
        )
        if is_shared or self._changes_order or (self._workers is not None and self._workers.seen.item()):
            raise RuntimeError(self._refusal)


class LostState:
    """Serves one call of `train`. `is_committed` tells whether commits restore an object in place, and
    `is_undone` whether a resumed call would take back the seed that a loader's iterator has drawn."""

    def __init__(self, is_committed: Callable[[Any], bool], is_undone: Callable[[Any], bool] = lambda _: False) -> None:
        self._is_committed, self._is_undone = is_committed, is_undone
        self._epochs: weakref.WeakKeyDictionary[Any, _Epoch] = weakref.WeakKeyDictionary()  # By their iterators.
        self._seeded: list[torch.Generator] = []  # Those that an epoch since the last commit found just seeded.
        self._hooks: list[tuple[Any, Any]] = []  # Each hook and its state, with their mark when it was registered.

    @contextlib.contextmanager
    def watching(self) -> Iterator[None]:
        iterate, register = DataLoader.__iter__, vars(DistributedDataParallel)["register_comm_hook"]

        def note_epoch(loader: Any) -> Any:
            if (epoch := self._unrepeatable_epoch(loader)) is None:
                return iterate(loader)
            iterator = epoch.begin(loader, iterate)
            self._epochs.setdefault(iterator, epoch)  # Persistent workers keep their first iterator.
            return iterator

        def note_hook(wrapper: Any, state: Any, hook: Any) -> None:
            register(wrapper, state, hook)
            self._hooks.append(((state, hook), self._mark_of((state, hook))))

        with replaced(DataLoader, "__iter__", note_epoch):
            with replaced(DistributedDataParallel, "register_comm_hook", note_hook):
                yield

    def check(self) -> None:
        for iterator, epoch in self._epochs.items():
            epoch.check(self._is_undone(iterator))
        if any(self._mark_of(hook) != mark for hook, mark in self._hooks):
            raise TypeError(_HOOK)
        self._seeded.clear()

    def _unrepeatable_epoch(self, loader: Any) -> _Epoch | None:
        sampler = random_sampler_of(loader)
        generator = getattr(sampler, "generator", None)
        changes_order = sampler is not None and not self._is_seeded(generator)
        if loader.persistent_workers:
            return _Epoch(loader, _PERSISTENT, changes_order=sampler is not None)
        if changes_order and generator is None and (loader.generator is not None or type(sampler) is not RandomSampler):
            return _Epoch(loader, _SAMPLER.format(type(sampler).__name__), changes_order)
        if changes_order or not self._is_seeded(loader.generator):
            return _Epoch(loader, _LOADER if loader.generator is None else _UNSEEDED, changes_order)
        return None

    def _is_seeded(self, generator: torch.Generator | None) -> bool:
        """Several loaders may start from one seeding."""
        if generator is None:
            return False
        if generator not in self._seeded:
            fresh = torch.Generator(generator.device).manual_seed(generator.initial_seed())
            if not torch.equal(generator.get_state(), fresh.get_state()):
                return False
            self._seeded.append(generator)
        return True

    def _mark_of(self, roots: tuple[Any, Any]) -> list[Any]:
        """Stands for all that a state and its hook reach, but for what commits restore."""
        marks: dict[int, Any] = {}
        named = (each.read() for each in variables_of(roots[1], self._is_committed))
        unread = [*roots, *(each for each in named if kind_of(each) is not OPAQUE)]
        while unread:
            if id(value := unread.pop()) in marks or self._is_committed(value):
                continue
            if isinstance(value, torch.Tensor):
                marks[id(value)] = id(value), value._version
            else:
                marks[id(value)] = (found := Fingerprint(value)).digest
                unread += found.parts
        return list(marks.values())
