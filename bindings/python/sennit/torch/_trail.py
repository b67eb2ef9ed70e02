"""What has changed since the last commit, between each two places where `train` was seen."""

from __future__ import annotations

from collections.abc import Callable, Container
from typing import Any, NamedTuple

import torch

from ._generators import amount_between, differ, global_generators, has_new_seed
from ._inventory import Inventory
from ._kinds import DENSE, GENERATOR, GENERATOR_CLASSES, SCHEDULER
from ._plain_values import PlainValues
from ._route import Reads
from ._source import Place

_SCHEDULERS = SCHEDULER, torch.optim.lr_scheduler.ReduceLROnPlateau
_WITH_MODES = torch.nn.modules.dropout._DropoutNd, torch.nn.modules.batchnorm._BatchNorm
SET_MODES, SET_GRADIENTS = {"train", "eval", "training"}, {"zero_grad", "grad", "requires_grad", "requires_grad_"}
SET_RATES = "param_groups"
_SAMPLES = 64  # Of each tensor's elements. Reading them all would cost as much as a commit's copy.


def sample_of(tensor: torch.Tensor | None, stride: int = 0) -> str:
    tensor = getattr(tensor, "_local_tensor", tensor)
    if tensor is None or tensor.layout is not torch.strided:
        return repr(0j)
    elements = tensor.detach().reshape(-1)
    return repr(elements[:: stride or elements.numel() // _SAMPLES | 1].abs().sum().item() + 0j)


class Watched:
    """The objects in a commit whose changes are looked for, by their paths."""

    def __init__(self, state: Inventory) -> None:
        self.generators: dict[str, Any] = {}
        self.schedulers: dict[str, Any] = {}
        self.tensors: dict[str, torch.Tensor] = {}  # No running means, since DistributedDataParallel broadcasts those.
        self.optimizers: dict[str, torch.optim.Optimizer] = {}
        self._modules: dict[str, torch.nn.Module] = {}
        self.plain = PlainValues(state.root, self.optimizers)
        self.add(state)

    def add(self, inventory: Inventory) -> None:
        counts = {path: each for path, each in inventory.originals(torch.Tensor).items() if "batches_tracked" in path}
        self.generators |= inventory.originals(*GENERATOR_CLASSES)
        self.schedulers |= inventory.originals(*_SCHEDULERS)
        self.tensors |= inventory.originals(torch.nn.Parameter) | counts
        self.optimizers |= inventory.originals(torch.optim.Optimizer)
        self._modules |= inventory.originals(*_WITH_MODES)
        self.plain.add(inventory)

    def follow(self, successors: dict[str, Any]) -> None:
        for objects in self.schedulers, self.optimizers:
            objects.update((path, each) for path, each in successors.items() if path in objects)

    def states(self) -> dict[str, Any]:
        """What is cheap enough to read wherever `train` is seen."""
        states = {path: GENERATOR.read(each) for path, each in self.generators.items()}
        return states | {path: ("schedule", getattr(each, "last_epoch", 0)) for path, each in self.schedulers.items()}

    def marks(self) -> dict[str, str]:
        """Stands for the weights and the learning rates."""
        marks = {path: repr([each.get("lr") for each in own.param_groups]) for path, own in self.optimizers.items()}
        marks |= {path: repr(getattr(each, "last_epoch", 0)) for path, each in self.schedulers.items()}
        return marks | {path: sample_of(each) for path, each in self.tensors.items()}

    def all_marks(self) -> dict[str, str]:
        """With what a program may set both before its loop and after a commit. Gradients count only under a single
        optimizer, since those of one model are stale while another trains."""
        marks = self.marks() | {f"{path}.training": repr(each.training) for path, each in self._modules.items()}
        for path, each in self.tensors.items() if len(self.optimizers) == 1 else ():
            marks |= {f"{path}.grad": sample_of(each.grad), f"{path}.requires_grad": repr(each.requires_grad)}
        return marks

    def keep_settings(self, left_out: Container[str], with_rates: bool) -> Callable[[], None]:
        """Returns what puts modes, gradients and rates back as they are now. Preparations may stand in for what
        follows the commit, so that leaves those alone for which the code there names an attribute."""
        sets_modes, sets_gradients = (any(name in left_out for name in each) for each in (SET_MODES, SET_GRADIENTS))
        modes = [(each, each.training) for each in self._modules.values() if not sets_modes]
        plain = (each for each in self.tensors.values() if type(each.data) is torch.Tensor and not sets_gradients)
        kept = [(each, each.requires_grad, None if each.grad is None else each.grad.clone()) for each in plain]
        groups = (group for each in self.optimizers.values() for group in each.param_groups if with_rates)
        rates = [(each, each["lr"]) for each in groups if "lr" in each and SET_RATES not in left_out]

        def put_back() -> None:
            for group, rate in rates:
                group["lr"] = rate
            for module, mode in modes:
                module.training = mode
            for tensor, learns, gradient in kept:
                if tensor.requires_grad != learns or sample_of(gradient, 1) != sample_of(tensor.grad, 1):
                    DENSE.put(tensor, (None, learns, gradient, DENSE.read(tensor)[3]))

        return put_back

    def is_trained(self, path: str) -> bool:
        return path in self.tensors or path in self.schedulers

    def at(self, path: str) -> Any:
        return {**self.generators, **self.schedulers, **self.tensors, **self.optimizers}[path]

    def path_of(self, value: Any) -> str:
        """That of a generator or an optimizer, or else nothing."""
        return next((path for path, each in (self.generators | self.optimizers).items() if each is value), "")

    def name_of(self, path: str) -> str:
        owners = dict(zip(map(self.path_of, global_generators()), ("torch's", "Python's", "NumPy's")))
        return f"{owners[path]} global generator" if path in owners else f"`{path}`"


class Change(NamedTuple):
    path: str
    start: Place  # It has happened between these two places.
    end: Place
    is_seed: bool
    is_early: bool  # Whether it came before the first training since the last commit.
    is_in_fetch: bool  # Whether a loader has made it while it fetched a batch.


class Trail:
    """What is drawn after a seed does not depend on the commit, and so is no change."""

    def __init__(self, watched: Watched) -> None:
        self._watched = watched
        self.place: Place = ()  # Where `train` was last seen.
        self.states: dict[str, Any] = {}  # As they were there.
        self.committed: dict[str, Any] = {}  # As they were at the last commit.
        self.reads = Reads()
        self.changes: dict[Change, Reads] = {}  # Each with what had been read by then.
        self.amounts: dict[
            tuple[str, Place], set[object]
        ] = {}  # Up to two that each generator has given before a place.
        self.has_trained = self.is_fetching = False
        self.has_loaders_seed = False  # Whether a loader has drawn one from torch's global generator.
        self._saved: dict[
            str, Any
        ] = {}  # The state that the program has taken of a generator, and the changes by then.

    def begin(self) -> None:
        self.states, self.changes, self.has_trained = self._watched.states(), {}, False
        self.committed, self.has_loaders_seed = dict(self.states), False

    def come_to(self, place: Place) -> set[str]:
        """Returns the paths of what has changed on the way."""
        before, self.states = self.states, self._watched.states()
        changed = {path for path in before if differ(before[path], self.states[path])}
        for path in sorted(changed):
            if (is_seed := has_new_seed(before[path], self.states[path])) or not self.is_seeded(path):
                self.add(path, self.place, place, is_seed)
        for path in self._watched.generators.keys() & before.keys() if place != self.place else ():
            if len(amounts := self.amounts.setdefault((path, place), set())) < 2:
                amounts.add(amount_between(before[path], self.states[path]) if path in changed else 0)
        self.place = place
        return changed

    def add(self, path: str, start: Place, end: Place, is_seed: bool = False) -> None:
        if (change := Change(path, start, end, is_seed, not self.has_trained, self.is_fetching)) not in self.changes:
            self.changes[change] = self.reads.copy()

    def changes_of(self, path: str) -> list[Change]:
        return [each for each in self.changes if each.path == path]

    def is_seeded(self, path: str) -> bool:
        return any(each.is_seed for each in self.changes_of(path))

    def put_back(self, path: str, state: Any, earlier: Container[Change] = ()) -> None:
        """Forgets the generator's changes, but for the `earlier` ones."""
        GENERATOR.put(self._watched.generators[path], state)
        self.changes = {each: reads for each, reads in self.changes.items() if each.path != path or each in earlier}
        self.states[path] = state

    def forget(self, paths: Container[str]) -> None:
        self.changes = {each: reads for each, reads in self.changes.items() if each.path not in paths}
        self.states |= {path: state for path, state in self._watched.states().items() if path in paths}

    def overlook(self, generators: Container[Any]) -> None:
        """What these have given since the last place is no change."""
        for path, each in self._watched.generators.items():
            self.states |= {path: GENERATOR.read(each)} if each in generators else {}

    def note_seed(self, generator: Any) -> None:
        self.add(path := self._watched.path_of(generator), self.place, self.place, is_seed=True)
        self.states[path] = GENERATOR.read(generator)

    def note_saving(self, generator: Any) -> None:
        self._saved[self._watched.path_of(generator)] = GENERATOR.read(generator), set(self.changes)

    def note_setting(self, generator: Any) -> None:
        """The program may have put a generator back itself, as `fork_rng` does."""
        saved = self._saved.get(path := self._watched.path_of(generator))
        if saved and not differ(saved[0], GENERATOR.read(generator)):
            self.put_back(path, *saved)
