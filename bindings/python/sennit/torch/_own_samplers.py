"""Refuses a commit from which the program's own sampler or data set would go on with other random numbers."""

from __future__ import annotations

import ast
import contextlib
import inspect
import itertools
import random
import weakref
from collections.abc import Callable, Iterator
from typing import Any

from torch.utils.data import DataLoader, IterableDataset

from ._blame import name_of
from ._generators import differ, global_generators, global_states, has_new_seed
from ._hook_variables import is_of_a_library
from ._kinds import GENERATOR, GENERATOR_CLASSES
from ._source import Place, function_of
from ._trail import Trail, Watched
from ._wrappers import replaced

_KNOWN_PACKAGES = "torch", "builtins", "numpy"
_SEEDERS = {"seed", "manual_seed", "setstate", "set_state"}

_GLOBAL = """this commit lies within an epoch of a DataLoader whose data set or sampler has drawn from a global \
generator. After a failure it would draw again, which changes the order of the samples or later random numbers. Let it \
draw from a generator of its own, and seed that before each epoch:

    sampler.generator = numpy.random.default_rng([state.epoch, dist.get_rank()])"""

_CARRIED_OVER = """a DataLoader draws from `{}`, which was not seeded for that epoch, and which a failure would not \
take back to where the epoch began. Seed it just before each epoch, with a number such as this one:

    seed = state.epoch * dist.get_world_size() + dist.get_rank()"""


def samplers_of(loader: Any) -> list[Any]:
    outer = loader.sampler, loader.batch_sampler
    return [*outer, *(getattr(each, "sampler", None) for each in outer)]


def _generators_in(value: Any, path: str, seen: set[int]) -> Iterator[tuple[str, Any]]:
    """Those of a sampler, a data set or a transform, unless that seeds them itself."""
    if id(value) in seen or isinstance(value, random.SystemRandom):
        return
    seen.add(id(value))
    if isinstance(value, GENERATOR_CLASSES):
        yield path, value
    elif type(value) in (list, tuple):
        for number, each in enumerate(value if path.endswith(("datasets", "transforms")) else ()):
            yield from _generators_in(each, f"{path}[{number}]", seen)
    elif type(value).__module__.startswith(("torch.utils.data", "torchvision")) or not is_of_a_library(value):
        for name, each in () if _seeds_itself(type(value)) else getattr(value, "__dict__", {}).items():
            yield from _generators_in(each, f"{path}.{name}", seen)


def _seeds_itself(cls: type) -> bool:
    methods = (each for base in cls.__mro__ for name, each in vars(base).items() if name != "__init__")
    nodes = (
        function_of(each.__code__).node for each in methods if inspect.isfunction(each) and not is_of_a_library(each)
    )
    return any(name_of(each) in _SEEDERS for node in nodes if node for each in ast.walk(node))


class _Sampler:
    """Stands in for a loader's, and notes the state in which that has left each global generator that it moves."""

    def __init__(self, loader: Any) -> None:
        self._sampler = loader._index_sampler
        self.left: dict[Any, Any] = {}
        self.is_checked = False  # Whether a commit has seen all of its draws.

    def __len__(self) -> int:
        return len(self._sampler)

    def __iter__(self) -> Iterator[Any]:
        return map(self._run, itertools.repeat(next), itertools.repeat(self._run(iter, self._sampler)))

    def _run(self, call: Callable[[Any], Any], argument: Any) -> Any:
        before, result = global_states(), call(argument)
        for generator, first, last in zip(global_generators(), before, global_states()):
            if differ(first, last):
                self.left[generator], self.is_checked = last, False
        return result


class _Epoch:
    def __init__(self, loader: Any, place: Place) -> None:
        parts, seen = (
            (loader.sampler, loader.batch_sampler, loader.dataset, loader.collate_fn),
            set(map(id, global_generators())),
        )
        self.generators = {
            (path, place): each for part in parts for path, each in _generators_in(part, type(part).__name__, seen)
        }
        self.sampler = _Sampler(loader)
        self.drawn_first: set[Any] = set()  # The global generators from which its first batch has drawn.
        self.has_drawn_order = False
        self.unseeded: list[Any] = []  # The generators that it has found as an earlier epoch had left them.
        self.carried: dict[str, Any] = {}  # Those of them from which it has drawn, by their paths.


class OwnSamplers:
    """Serves one call of `train`. `left` is as `Tries.loaders`."""

    def __init__(self, watched: Watched, trail: Trail, left: dict[Any, tuple[Any, Any]]) -> None:
        self._watched, self._trail, self._left = watched, trail, left
        self._epochs: weakref.WeakKeyDictionary[Any, _Epoch] = weakref.WeakKeyDictionary()  # By their iterators.
        self._trained: set[_Epoch] = set()  # Those within which the program has trained since the last commit.
        self._seeded: list[
            Any
        ] = []  # The generators that an epoch since then has found new, or changed by the program.

    def start(self, iterate: Callable[[Any], Any], loader: Any) -> Any:
        epoch, original = _Epoch(loader, self._trail.place), vars(DataLoader)["_index_sampler"]
        for generator in epoch.generators.values():
            now = GENERATOR.read(generator)
            is_old = any(each is generator and not differ(state, now) for each, state in self._left.values())
            (epoch.unseeded if is_old and generator not in self._seeded else self._seeded).append(generator)
        is_own = any(type(each).__module__.partition(".")[0] not in _KNOWN_PACKAGES for each in samplers_of(loader))
        stand_in = property(lambda each: epoch.sampler if is_own and each is loader else original.fget(each))
        with replaced(DataLoader, "_index_sampler", stand_in), self._noting(epoch):
            self._epochs.setdefault(iterator := iterate(loader), epoch)  # Persistent workers keep their first iterator.
        return iterator

    @contextlib.contextmanager
    def fetching(self, iterator: Any) -> Iterator[None]:
        """What an iterable data set draws for its first batch, and not for its second, is taken to be its order."""
        epoch, number = self._epochs.get(iterator), iterator._num_yielded
        before = global_states() if number < 2 and isinstance(iterator._dataset, IterableDataset) else ()
        with self._noting(epoch) if epoch else contextlib.nullcontext():
            yield
        if epoch and before:
            drawn = {each for each, state in zip(global_generators(), before) if differ(state, GENERATOR.read(each))}
            epoch.has_drawn_order = bool(epoch.drawn_first - drawn)
            epoch.drawn_first = {each for each in drawn if not self._trail.is_seeded(self._watched.path_of(each))}

    def note_training(self) -> None:
        self._trained.update(self._epochs.values())

    def refusal_of_commit(self) -> str | None:
        begun, trained, self._trained, self._seeded = set(self._epochs.values()), self._trained, set(), []
        for epoch in begun:
            if epoch.has_drawn_order:
                return _GLOBAL
            for generator, left in epoch.sampler.left.items():
                is_seeded = epoch.sampler.is_checked or self._trail.is_seeded(self._watched.path_of(generator))
                if not is_seeded or differ(left, GENERATOR.read(generator)):
                    return _GLOBAL
            epoch.sampler.is_checked = True
        for epoch in begun | trained:
            for path, generator in epoch.carried.items():
                if epoch in begun or generator not in self._watched.generators.values():
                    return _CARRIED_OVER.format(path)
        return None

    @contextlib.contextmanager
    def _noting(self, epoch: _Epoch) -> Iterator[None]:
        before = {key: GENERATOR.read(each) for key, each in epoch.generators.items()}
        try:
            yield
        finally:
            for key, generator in epoch.generators.items():
                if differ(before[key], now := GENERATOR.read(generator)):
                    self._left[key] = generator, now
                    if generator in epoch.unseeded and not has_new_seed(before[key], now):
                        epoch.carried[key[0]] = generator
