"""Programs whose hooks keep state, or that use random generators or change their state around the loop. Each must be
refused without a fault, or else end as a run in one piece does, in a survivor and in a replacement."""

import collections
import concurrent.futures
import contextlib
import copy
import dataclasses
import functools
import gc
import itertools
import logging
import random
import sys
import types
import unittest
import warnings
import zlib
from collections.abc import Callable
from typing import Any

import numpy as np
import solo
import torch
from torch import nn
from torch.nn.utils import parametrize, prune
from torch.utils.data import DataLoader, Subset, SubsetRandomSampler, WeightedRandomSampler

from sennit.torch import State
from sennit.torch._inventory import Inventory, copy_of
from sennit.torch._storages import StorageWriter

EPOCHS, BATCHES = 2, 3
STEPS = EPOCHS * BATCHES
FAILURES = (0, 2, 6), (2, 4, 5)  # The numbers of the attempts at a step that fail, in two runs.
Code = Callable[[State], Any]
torch.set_num_threads(1)
total_calls, history, failures = 0, [0], iter([False])


class Failure(Exception):
    pass


def seed_all(seed: int) -> None:
    for each in torch.manual_seed, random.seed, np.random.seed:
        each(seed)


def noise() -> torch.Tensor:
    """Python's and NumPy's generators move by varying amounts."""
    return torch.randn(2, 4) + random.gauss(0, 1) + np.random.randn(5).sum()


def step(state: State, inputs: torch.Tensor | None = None) -> None:
    state.optimizer.zero_grad()
    state.model(torch.ones(2, 4) if inputs is None else inputs).tanh().sum().backward()
    if next(failures):
        raise Failure
    state.optimizer.step()


def loop(state: State, inputs: Callable[[], torch.Tensor] = noise) -> None:
    for _ in state.steps(STEPS):
        step(state, inputs())


def outcome(train: Code, prepare: Code, failing: tuple[int, ...] = (), is_replaced: bool = False) -> Any:
    global failures, history, total_calls
    failures, state = (each in failing for each in itertools.count()), None
    with solo.checkpoints() as pair:
        while True:
            if state is None or is_replaced:
                seed_all(0)
                total_calls, history, model = 0, [], nn.Sequential(nn.Linear(4, 4), nn.Linear(4, 1))
                optimizer, dice = torch.optim.SGD(model.parameters(), 0.01), np.random.default_rng(0)
                prepare(state := State(model=model, optimizer=optimizer, dice=dice))
                process = solo.Process(state, hasattr(state, "pickled"))
            with contextlib.suppress(Failure):
                return process.call(train, pair), [each.tolist() for each in model.parameters()]


class Trials(unittest.TestCase):
    def expect_exact(self, train: Code, prepare: Code = id) -> None:
        with self.subTest(train=train):
            expected = outcome(train, prepare)
            for failing, is_replaced in itertools.product(FAILURES, (False, True)):
                self.assertEqual(outcome(train, prepare, failing, is_replaced), expected, (failing, is_replaced))

    def expect_refused(self, reason: str, train: Code, prepare: Code = id) -> None:
        with self.subTest(train=train):
            self.assertRaisesRegex((TypeError, RuntimeError), reason, outcome, train, prepare)


class Scale:
    def __init__(self) -> None:
        self.log, self.stream = logging.getLogger("scale"), sys.stdout

    def __call__(self, *arguments: Any) -> Any:
        self.log.debug("scaling", extra={"stream": self.stream})
        return arguments[-1] / self.update(arguments[-1])

    def update(self, values: torch.Tensor) -> Any:
        self.mean = 0.5 * getattr(self, "mean", 1) + values.detach().abs().mean()
        return self.mean


class Slotted:
    __slots__ = ("calls",)

    def hook(self, *arguments: Any) -> Any:
        self.calls = getattr(self, "calls", 0) + 1
        return arguments[-1] / self.calls


@dataclasses.dataclass
class Record:
    calls: int = 0
    __call__ = Slotted.hook


def count_globally() -> int:
    global total_calls
    total_calls += 1
    return total_calls


def stateful_hooks() -> list[Any]:
    """Each scales its last argument, and so suits a module's output and a tensor's gradient."""
    calls, seen, total, dice = 0, [0], torch.ones(()), random.Random(0)

    def with_nonlocal(*arguments: Any) -> Any:
        nonlocal calls
        calls += 1
        return arguments[-1] / calls

    def with_default(*arguments: Any, log: list[int] = []) -> Any:  # noqa: B006
        log.append(0)
        return arguments[-1] / len(log)

    def with_attribute(*arguments: Any) -> Any:
        with_attribute.calls = getattr(with_attribute, "calls", 0) + 1
        return arguments[-1] / with_attribute.calls

    class Counted:
        calls, hook = 0, classmethod(Slotted.hook)

    return [
        *(with_nonlocal, torch.enable_grad()(with_nonlocal), with_default, with_attribute),
        *(Scale(), Slotted().hook, Record(), Counted.hook, functools.partial(with_default, log=[])),
        lambda *arguments: with_default(*arguments, log=seen),
        lambda *arguments: with_default(*arguments, log=history),
        lambda *arguments: arguments[-1] / total.data.add_(1).item(),
        lambda *arguments: arguments[-1] * dice.random(),
        lambda *arguments: arguments[-1] / count_globally(),
    ]


class StatefulHooks(Trials):
    def expect_exact_early_and_late(self, register: Code) -> None:
        self.expect_exact(loop, register)
        self.expect_exact(lambda state: loop(state) if register(state) else None)

    def test_what_a_hook_keeps_is_restored(self) -> None:
        def register(number: int, state: State) -> Any:
            for layer in state.model:
                layer.register_forward_hook(stateful_hooks()[number])
            return state.model[0].weight.register_hook(stateful_hooks()[number])

        for number, hook in enumerate(stateful_hooks()):
            with self.subTest(hook=hook, number=number):
                self.expect_exact_early_and_late(functools.partial(register, number))

    def test_also_that_of_all_modules(self) -> None:
        def train(state: State) -> None:
            nn.modules.module.register_module_forward_hook(Scale())
            loop(state)

        self.expect_exact(train)

    @unittest.skipUnless(hasattr(torch.optim.Optimizer, "register_step_post_hook"), "this torch has no such hook")
    def test_also_an_optimizers(self) -> None:
        def look_ahead(state: State) -> Any:
            def hook(*_: Any) -> None:
                slow.weight.data.lerp_(state.model[0].weight.data, 0.5)
                state.model[0].weight.data.lerp_(slow.weight.data, 0.1)

            slow = nn.utils.skip_init(nn.Linear, 4, 4, bias=False)
            nn.init.zeros_(slow.weight)
            return state.optimizer.register_step_post_hook(hook)

        self.expect_exact_early_and_late(look_ahead)

    def test_a_hook_may_keep_activations_and_handles(self) -> None:
        def register(state: State) -> Any:
            def keep(module: nn.Module, inputs: Any, output: torch.Tensor) -> None:
                outputs[module] = inputs, output, len(handles)

            outputs: dict[nn.Module, Any] = {}
            handles: list[Any] = []
            handles += (layer.register_forward_hook(keep) for layer in state.model)
            return handles

        self.expect_exact_early_and_late(register)

    def test_restore_undoes_a_warm_up(self) -> None:
        def train(state: State) -> None:
            state.model.register_forward_hook(Scale())
            state.model(noise())
            state.restore()
            loop(state)

        self.expect_exact(train, lambda state: state.model[0].register_forward_hook(Scale()))

    def test_its_constants_stay_each_processs_own(self) -> None:
        def register(state: State) -> None:
            settings = {"process": next(processes)}
            state.model.register_forward_hook(lambda *_: setattr(state, "process", settings["process"]))

        processes = itertools.count()
        self.assertEqual(outcome(lambda state: loop(state) or state.process, register, (3,), True)[0], 1)

    def test_what_cannot_be_restored_is_refused(self) -> None:
        def counting(state: State) -> None:
            numbers = itertools.count(1)
            state.model.register_forward_hook(lambda *arguments: arguments[-1] / next(numbers))

        def collecting(state: State) -> None:
            scales: list[Scale] = []
            state.model.register_forward_hook(lambda *_: scales.append(Scale()))

        def renewing(state: State) -> None:
            for _ in state.steps(STEPS):
                state.model.register_forward_hook(Scale())
                step(state)

        self.expect_refused("numbers`.*iterator", loop, counting)
        self.expect_refused("scales`.*not plain", loop, collecting)
        self.expect_refused("a round of the loop has registered it", renewing)

    def test_a_hook_that_is_not_registered_again_is_refused(self) -> None:
        def train(state: State) -> None:
            if state.saved.step == 0:
                state.model.register_forward_hook(Scale())
            loop(state)

        outcome(train, id)
        for is_replaced in False, True:
            self.assertRaisesRegex(
                RuntimeError, "not registered `.*Scale 1` again", outcome, train, id, (3,), is_replaced
            )


def counted(state: State, prepare: Callable[[], Any]) -> None:
    prepare()
    for number in state.steps(STEPS):
        if number % 4 == 0:
            list(DataLoader(range(state.step + 1), shuffle=True))
        step(state, noise() * state.dice.normal())


def with_a_progress_bar(state: State, prepare: Callable[[], Any]) -> None:
    bar = enumerate(state.steps(STEPS))
    prepare()
    for _ in bar:
        step(state, noise())


def by_epochs(state: State, prepare: Callable[[], Any]) -> None:
    prepare()
    for _ in state.steps(EPOCHS):
        for inputs in DataLoader(Noisy(range(BATCHES)), shuffle=True):
            step(state, inputs)


class Noisy(list[int]):
    def __getitem__(self, index: Any) -> Any:
        return noise() + index


def within_epochs(state: State, prepare: Callable[[], Any] = int, **options: Any) -> None:
    prepare()
    for batch in state.batches(Noisy(range(BATCHES)), 1, epochs=EPOCHS, **options):
        step(state, batch.data + noise())


def validate() -> None:
    """A loader without a generator draws from the global one as it starts."""
    list(DataLoader(range(2)))


def peek() -> None:
    next(iter(DataLoader([0])))


class WaysBack(Trials):
    loops = counted, with_a_progress_bar, by_epochs, within_epochs
    preparations = (
        *(int, lambda: torch.rand(1), random.random, np.random.rand, peek),
        *(lambda: torch.manual_seed(0), lambda: random.seed(1), lambda: np.random.seed(1)),
    )

    def test_a_draw_or_a_seed_before_the_loop_is_taken_back(self) -> None:
        for each, prepare in itertools.product(self.loops, self.preparations):
            self.expect_exact(functools.partial(each, prepare=prepare))
        self.expect_exact(lambda state: counted(state, state.dice.random))

    def test_it_gives_the_same_numbers_in_every_call(self) -> None:
        def train(state: State) -> None:
            offset = noise()
            seed_all(5)
            state.restore()
            offset += noise()
            loop(state, lambda: noise() + offset)

        self.expect_exact(train)
        self.expect_exact(lambda state: (offset := noise(), loop(state, lambda: noise() + offset))[1])

    def test_the_variables_of_train_stay_those_of_the_state(self) -> None:
        def train(state: State, is_guarded: bool) -> Any:
            if state.first.step == 0 or not is_guarded:
                state.log, state.total = [], torch.zeros(())
                state.optimizer = torch.optim.SGD(state.model.parameters(), 0.02, momentum=0.5)
            log, total, optimizer = state.log, state.total, state.optimizer
            for number in state.steps(STEPS):
                self.assertIs(optimizer, state.optimizer)
                log.append(total.add_(number).item())
                step(state)
            return state.log, state.total.item()

        for is_guarded in False, True:
            self.expect_exact(functools.partial(train, is_guarded=is_guarded))

    @unittest.skipUnless(hasattr(torch, "compile"), "this torch has no compiler")
    def test_compiled_code_may_use_the_state(self) -> None:
        def train(state: State) -> None:
            @torch.compile(backend="eager", fullgraph=True)
            def inputs() -> torch.Tensor:
                (outputs := state.model[0](torch.randn(2, 4))).register_hook(lambda gradient: gradient / 2)
                return outputs

            loop(state, inputs)

        self.assertEqual(outcome(train, id, (2,)), outcome(train, id))

    def test_a_loop_that_could_not_go_on_is_refused(self) -> None:
        self.expect_refused("second loop", lambda state: (loop(state), loop(state)))
        self.expect_refused("never made", lambda state: list(state.steps(STEPS)))
        self.expect_refused("itself", lambda state: [setattr(state, "step", each + 1) for each in state.steps(STEPS)])

    def test_a_commit_amid_a_step_is_refused(self) -> None:
        def in_pairs(state: State, every: int = 1) -> None:
            rounds = state.steps(2 * STEPS, every=every)
            for first in rounds:
                step(state, noise() * first / next(rounds))

        def on_a_thread(state: State) -> None:
            with concurrent.futures.ThreadPoolExecutor(1) as pool:
                pool.submit(loop, state).result()

        def in_slices(state: State) -> None:
            rounds = state.steps()
            for _ in range(EPOCHS):
                for _ in itertools.islice(rounds, BATCHES):
                    step(state)

        def accumulating(state: State) -> None:
            rounds = iter(state.steps())
            for _ in range(STEPS):
                step(state, sum(noise() * next(rounds) for _ in range(2)))

        def passed_on(state: State) -> Any:
            yield from state.steps(STEPS)

        self.expect_exact(lambda state: [step(state) for _ in passed_on(state)][-1])
        self.expect_refused("by `next`", accumulating)
        self.expect_refused("a second `for`", in_slices)
        self.expect_refused("in several places", in_pairs)
        self.expect_refused("on another thread", on_a_thread)
        self.expect_exact(functools.partial(in_pairs, every=2))


class Samplers(Trials):
    def test_an_order_may_come_from_the_global_generators(self) -> None:
        for order in (
            lambda _: WeightedRandomSampler([1] * 99, BATCHES),
            lambda _: SubsetRandomSampler(range(BATCHES)),
            lambda _: np.random.permutation(BATCHES),
            lambda _: torch.randperm(BATCHES),
            lambda _: iter(torch.randperm(BATCHES)),
            lambda _: random.sample(range(9), BATCHES),
            lambda epoch: np.random.default_rng(epoch).integers(99, size=BATCHES),
        ):
            self.expect_exact(functools.partial(within_epochs, shuffle=order))

    def test_workers_change_no_random_number(self) -> None:
        with_workers = functools.partial(within_epochs, num_workers=2, persistent_workers=True)
        self.assertEqual(outcome(with_workers, id, (4,)), outcome(within_epochs, id))

    def test_workers_change_no_bit_of_a_data_set_that_reads_the_state(self) -> None:
        def train(state: State, make: Any, workers: int = 1) -> None:
            class Reading(list[int]):
                def __getitem__(self, index: Any) -> Any:
                    return noise() + read()

            read = make(state)
            for batch in state.batches(Subset(Reading(), range(BATCHES)), 1, epochs=EPOCHS, num_workers=workers):
                step(state, batch.data)

        for make in (
            lambda state: lambda: state.step,
            lambda state: state.dice.random,
            lambda state: state.model[0].bias.detach().numpy()[1:].sum,
        ):
            with self.assertWarnsRegex(RuntimeWarning, "without workers"):
                found = outcome(functools.partial(train, make=make), id, (4,))
            self.assertEqual(found, outcome(functools.partial(train, make=make, workers=0), id))
        with warnings.catch_warnings():
            warnings.simplefilter("error", RuntimeWarning)
            outcome(functools.partial(train, make=lambda state: lambda: state.epoch), id, (4,))

    def test_a_loader_that_is_used_across_a_commit_is_refused(self) -> None:
        def reading(state: State) -> None:
            for _ in zip(state.steps(), DataLoader(range(STEPS), shuffle=True)):
                step(state)

        def persisting(state: State) -> None:
            loader = DataLoader(Noisy(range(1)), num_workers=1, persistent_workers=True)
            loop(state, lambda: sum(loader))

        self.expect_refused("both sides of a commit", reading)
        self.expect_refused("persistent workers", persisting)

    def test_a_loader_may_have_a_generator_of_the_state(self) -> None:
        def train(state: State) -> None:
            shuffler = getattr(state.first, "shuffler", torch.Generator())
            loader = DataLoader(range(BATCHES), shuffle=True, generator=shuffler)
            for epoch in state.steps(EPOCHS + 1):
                if hasattr(state, "seeds"):
                    loader.generator.manual_seed(epoch)
                for number in loader:
                    step(state, noise() * number)

        self.expect_refused("generator cannot be committed", train)
        self.expect_exact(train, lambda state: setattr(state, "shuffler", torch.Generator()))
        self.expect_exact(train, lambda state: setattr(state, "seeds", True))


class Outside(Trials):
    def test_an_optimizer_with_moments_is_refused(self) -> None:
        def train(state: State) -> None:
            second = torch.optim.Adam(state.model.parameters())
            for _ in state.steps(STEPS):
                step(state)
                second.step()

        self.expect_refused("Adam cannot be committed.*`State` lacks it", train)

    def test_a_module_is_refused_if_it_changes(self) -> None:
        def with_teacher(change: Callable[[torch.Tensor], Any]) -> Code:
            def train(state: State) -> None:
                teacher = nn.Linear(4, 4).requires_grad_(False)
                loop(state, lambda: (change(teacher.weight), teacher(noise()))[1])

            return train

        self.expect_exact(with_teacher(lambda weight: weight.mul_(1)))
        for change in lambda weight: weight.mul_(0.9), lambda weight: weight.data.mul_(0.9):
            self.expect_refused("Linear cannot be committed.*`State` lacks it", with_teacher(change))

    def test_a_generator_is_refused_if_it_moves_on(self) -> None:
        def drawing(make: Callable[[], Any], draw: Callable[[Any], float]) -> Code:
            def train(state: State) -> None:
                sources = {"dice": make()}
                loop(state, lambda: noise() * draw(sources["dice"]))

            return train

        def from_torch(dice: torch.Generator) -> float:
            return torch.rand((), generator=dice).item()

        for make in random.Random, np.random.default_rng, np.random.RandomState:
            self.expect_refused("`State` lacks it", drawing(make, lambda dice: dice.random()))
        self.expect_refused("`State` lacks it", drawing(torch.Generator, from_torch))
        self.expect_exact(drawing(random.Random, lambda dice: dice.seed(1) or dice.random()))
        self.expect_exact(drawing(torch.Generator, lambda dice: from_torch(dice.manual_seed(random.getrandbits(32)))))


class Beginnings(Trials):
    def test_the_code_before_the_loop_finds_the_first_models_and_the_committed_data(self) -> None:
        def train(state: State, restores: bool) -> None:
            if restores:
                state.restore(extra=(extra := nn.Linear(4, 4)))
            first = (extra if restores else state.model[0]).bias.detach().clone()
            rate, scale, numbers = (
                state.optimizer.param_groups[0]["lr"],
                state.saved.scale,
                itertools.count(state.saved.step),
            )
            for number in state.steps(STEPS):
                state.optimizer.param_groups[0]["lr"] = rate / (2 + number)
                state.scale = scale = scale * 0.9
                step(state, noise() * scale + first * next(numbers))
                if restores:
                    extra.bias.data += 1

        for restores in False, True:
            self.expect_exact(functools.partial(train, restores=restores), lambda state: setattr(state, "scale", 1.0))

    def test_a_call_without_a_loop_returns_what_it_makes_of_the_committed_models(self) -> None:
        def train(state: State) -> Any:
            if state.saved.step < 2:
                for number in state.steps(3):
                    state.optimizer.param_groups[0]["lr"] *= number < 2
                    step(state)
            return state.model[0].bias.tolist()

        self.expect_exact(train)

    def test_torchs_switches_are_taken_back(self) -> None:
        def train(state: State) -> Any:
            seen = torch.is_grad_enabled(), torch.get_default_dtype()
            for number in state.steps(STEPS):
                state.model[0].bias.data += torch.is_grad_enabled() + torch.ones(()).element_size()
                torch.set_grad_enabled(number % 2 == 1)
                torch.set_default_dtype(torch.float32 if number % 2 else torch.float64)
                if next(failures):
                    raise Failure
            return seen

        self.expect_exact(train)


class Counts:
    def __init__(self) -> None:
        self.seen: list[int] = []

    def __call__(self) -> int:
        self.seen.append(0)
        self.calls = getattr(self, "calls", 0) + 1
        return self.calls + len(self.seen)


class CountsWithOwnState(Counts):
    def __getstate__(self) -> Any:
        return [self.seen, getattr(self, "calls", 0)]

    def __setstate__(self, state: Any) -> None:
        self.seen, self.calls = state


class CountsInSlots:
    __slots__ = ("seen", "calls")
    __init__, __call__ = Counts.__init__, Counts.__call__


class CountsInTable(collections.OrderedDict[int, Counts]):
    def __call__(self) -> int:
        self[len(self)] = Counts()
        return sum(each() for each in self.values())


class Values(Trials):
    def test_a_pickled_object_is_restored_in_place(self) -> None:
        def prepare(make: Any, state: State) -> None:
            state.pickled = own[0] = make()

        def train(make: Any, state: State) -> None:
            if make:
                prepare(make, state)
            loop(state, lambda: noise() * own[0]())

        own: list[Any] = [None]
        for make in Counts, CountsWithOwnState, CountsInSlots, CountsInTable, lambda: Counts().__call__:
            self.expect_exact(functools.partial(train, None), functools.partial(prepare, make))
            self.expect_exact(functools.partial(train, make), functools.partial(prepare, int))
        counting = functools.partial(prepare, lambda: itertools.count().__next__)
        self.expect_refused("only by making another", functools.partial(train, None), counting)

    def test_a_set_keeps_its_order(self) -> None:
        def train(state: State) -> None:
            for number in state.steps(STEPS):
                if number == 1:
                    state.late = set(range(5, 999, 8))
                for each in state.early, getattr(state, "late", state.early):
                    each.difference_update(random.sample(list(each), len(each) // 2))
                    step(state, noise() * each.pop() / 99)
                    each.update(random.sample(range(999), 3))
                self.assertEqual(list(state.constant), vars(state).setdefault("order", list(state.constant)))

        constant = random.Random(0).sample(range(999), 70)
        self.expect_exact(train, lambda state: vars(state).update(early=set(range(200)), constant=set(constant)))


class OnceUnseen(Trials):
    """The programs of journal/bugs/survive_misses_hidden_state.md."""

    def test_draw_after_commit(self) -> None:
        self.expect_exact(lambda state: any(step(state, noise()) or validate() for _ in state.steps(STEPS)))

    def test_draw_between_loops(self) -> None:
        self.expect_exact(lambda state: loop(state, lambda: (state.step == 2 and validate()) or noise()))

    def test_draw_when_resumed(self) -> None:
        self.expect_exact(lambda state: counted(state, validate if state.saved.step else int))

    def test_variable_of_train(self) -> None:
        def train(state: State) -> None:
            scale = 1.0
            state.model.register_forward_hook(lambda *arguments: arguments[-1] * scale)
            for _ in state.steps(STEPS):
                step(state)
                scale /= 2

        self.expect_exact(train)

    def test_others(self) -> None:
        def prefetching(state: State) -> None:
            state.inputs = noise()
            for _ in state.steps(STEPS):
                step(state, state.inputs)
                state.inputs = noise()

        def renewing(state: State) -> None:
            state.optimizer = torch.optim.SGD(state.model.parameters(), 0.02, momentum=0.5)
            loop(state)

        self.expect_exact(prefetching)
        self.expect_exact(renewing)

    def test_attribute_in_string(self) -> None:
        def register(state: State) -> None:
            def hook(*arguments: Any, name: str = "calls") -> Any:
                setattr(record, name, getattr(record, name) + 1)
                setattr(record, f"more_{name}", getattr(record, f"more_{name}", 0) + 1)
                return arguments[-1] / sum(vars(record).values())

            record = type("Counts", (), {"calls": 0})()
            state.model.register_forward_hook(hook)

        self.expect_exact(loop, register)


class PlainChanges(Trials):
    """The programs of journal/bugs/survive_misses_plain_changes.md."""

    def test_left_out(self) -> None:
        def train(state: State) -> None:
            for _ in state.steps(STEPS):
                step(state, noise() * state.scale)
                state.scale *= 0.9

        self.expect_exact(train, lambda state: setattr(state, "scale", 1.0))

    def test_repeated(self) -> None:
        def train(state: State) -> None:
            state.first.scale *= 0.9
            for batch in state.batches(range(BATCHES), 1, epochs=EPOCHS):
                state.scale *= 0.9 if batch.begins_epoch else 1
                step(state, torch.ones(2, 4) * state.scale)

        self.expect_exact(train, lambda state: setattr(state, "scale", 1.0))


class Unseen(Trials):
    """The program of journal/bugs/survive_misses_state_outside.md."""

    def test_only_what_the_state_holds_is_taken_back(self) -> None:
        def train(is_held: bool, state: State) -> list[float]:
            own, scales = types.SimpleNamespace(scale=1.0), []
            state.scale = 1.0
            for _ in state.steps(STEPS):
                (owner := state if is_held else own).scale *= 0.5
                scales.append(owner.scale)
                step(state, noise() * owner.scale)
            return scales[-1:]

        self.expect_exact(functools.partial(train, True))
        self.assertEqual(outcome(functools.partial(train, False), id)[0], [0.5**STEPS])
        self.assertEqual(outcome(functools.partial(train, False), id, (4,))[0], [0.5 ** (STEPS - 4)])


class Reads(Trials):
    """Of the state's attributes before the loop."""

    def test_only_what_is_trained_may_be_read_unsaid(self) -> None:
        def prepare(state: State) -> None:
            vars(state).update(log=[], stream=Stream(), layers=list(state.model), _count=0)

        for name in "step", "log", "stream", "_count", "later", "lost_ranks":
            train = loop_after(functools.partial(lambda name, state: getattr(state, name, None), name))
            self.expect_refused(f"`state.saved.{name}`.*`state.first.{name}`", train, prepare)
        self.expect_exact(loop_after(lambda state: (state.model, state.optimizer, state.dice, state.layers)), prepare)
        self.expect_refused("`state.first.restore`", lambda state: state.restore(stream=Stream()))

    def test_every_call_finds_the_first_state_and_a_copy_of_the_last(self) -> None:
        def train(state: State) -> None:
            state.first.restore(reader=(reader := Stream()))
            first, saved = state.first, state.saved
            self.assertEqual((first.step, first.log, first.stream.place, reader.place), (0, [], 0, 0))
            self.assertEqual((saved.log, saved.stream.state_dict()), ([*range(saved.step)], {"place": saved.step}))
            self.assertEqual(saved.reader.state_dict() if saved.step else {"place": 0}, {"place": saved.step})
            log = first.log
            saved.log.append(None)
            for number in state.steps(STEPS):
                self.assertEqual((log, reader.place, hasattr(state, "saved")), ([*range(number)], number, False))
                log.append(number)
                state.stream.place = reader.place = number + 1
                step(state)

        self.expect_exact(train, lambda state: vars(state).update(log=[], stream=Stream()))

    def test_an_object_may_refer_to_tensors_of_the_state_that_rounds_replace(self) -> None:
        def prepare(state: State) -> None:
            state.total, state.stream, state.cycle = torch.zeros(()), Stream(), []
            state.stream.state = state
            state.cycle.append({"all": state.cycle})

        def train(state: State) -> None:
            state.last = torch.zeros(())
            for number in state.steps(STEPS):
                state.total, state.last = state.total + state.last, torch.tensor(number)
                step(state, noise() * state.total)

        self.expect_exact(train, prepare)

    def test_a_hook_has_its_first_variables(self) -> None:
        def train(state: State) -> None:
            offset = state.model(torch.ones(2, 4)).detach()
            loop(state, lambda: noise() + offset)

        self.expect_exact(train, lambda state: state.model.register_forward_hook(Scale()))


class OwnNames(Trials):
    """Before the loop, `train` reads a count that the rounds raise, and not through `state`."""

    def test_a_read_is_refused_until_train_has_asked_for_the_first_value(self) -> None:
        def prepare(make: Any, naming: Any, state: State) -> None:
            state.held = {"count": make()}
            own["read"] = naming(state.held["count"], state)

        def train(use: Any, says: bool, state: State) -> None:
            if says:
                self.assertIn("count", state.first.held)
            first = float(use(own["read"]()))
            for number in state.steps(STEPS):
                self.assertEqual(use(own["read"]()), number)
                count_up(state.held["count"])
                step(state, noise() + first)

        def count_up(count: Any) -> None:
            if isinstance(count, Stream):
                count.place += 1
            else:
                count += [0] if type(count) is list else 1

        def in_global(count: Any, _: State) -> Any:
            global history
            history = count
            return lambda: history

        def in_model(count: Any, state: State) -> Any:
            state.model.count = count
            return lambda: state.model.count

        def within(wrap: Any, unwrap: Any) -> Any:
            return lambda count, _: functools.partial(unwrap, wrap(count))

        own: dict[str, Any] = {}
        uses = (list, len), (lambda: np.zeros(()), float), (lambda: torch.zeros(()), torch.sum)
        namings = (
            in_global,
            in_model,
            lambda count, _: lambda: count,
            lambda count, _: lambda default=count: default,
            within(lambda count: count, lambda count: count),
            within(lambda count: [count], lambda held: held[0]),
            within(lambda count: (count,), lambda held: held[0]),
            within(lambda count: {0: count}, lambda held: held[0]),
            within(lambda count: types.SimpleNamespace(count=count), lambda held: held.count),
            within(lambda count: type("Settings", (), {"count": count}), lambda held: held.count),
        )
        for (make, use), naming in itertools.product((*uses, (Stream, lambda each: each.place)), namings):
            prepared = functools.partial(prepare, make, naming)
            self.expect_refused("`state.first.held`", functools.partial(train, use, False), prepared)
            if make is list:
                self.expect_exact(functools.partial(train, use, True), prepared)

    def test_a_name_that_only_rounds_and_hooks_use_needs_no_word(self) -> None:
        def train(state: State) -> None:
            state.model.register_forward_hook(lambda *arguments: history.append(0) or arguments[-1] / len(history))
            loop(state, lambda: noise() * len(history))
            self.assertIs(state.log, history)

        self.expect_exact(train, lambda state: setattr(state, "log", history))


class StepCounts(Trials):
    """Before the loop, `train` takes its position in a stream from a scheduler or an optimizer."""

    def setUp(self) -> None:
        self.own: dict[str, Any] = {}

    def prepare(self, state: State) -> None:
        state.optimizer = torch.optim.Adam(state.model.parameters())
        add_schedule(state)
        self.own["schedule"] = state.schedule

    def train(self, position: Code, state: State) -> None:
        stream = itertools.islice(itertools.count(1), position(state), None)
        for number, place in zip(state.steps(STEPS), stream):
            step(state, noise() / place)
            self.own["schedule"].step()
            self.assertEqual(self.own["schedule"].last_epoch, number + 1)

    def test_a_read_is_refused_by_whatever_name(self) -> None:
        for name, position in (
            ("schedule", lambda state: state.schedule.last_epoch),
            ("schedule", lambda _: self.own["schedule"].last_epoch),
            ("schedule", lambda state: state.schedule._step_count - 1),
            ("schedule", lambda state: state.schedule.state_dict()["last_epoch"]),
            ("optimizer", lambda state: max((int(each["step"]) for each in state.optimizer.state.values()), default=0)),
            ("optimizer", lambda state: int(state.optimizer.state_dict()["state"].get(0, {}).get("step", 0))),
        ):
            remedies = f"`state.saved.step`.*`state.first.{name}`"
            self.expect_refused(remedies, functools.partial(self.train, position), self.prepare)
        self.assertNotIn("__getattribute__", vars(torch.optim.Optimizer))

    def test_either_word_makes_it_exact(self) -> None:
        for position in (
            lambda state: state.saved.step,
            lambda state: state.saved.schedule.state_dict()["last_epoch"],
            lambda state: state.first.schedule.last_epoch + len(state.first.optimizer.state) + state.saved.step,
        ):
            self.expect_exact(functools.partial(self.train, position), self.prepare)

    def test_a_scheduler_that_train_has_made(self) -> None:
        def position(says: bool, state: State) -> int:
            schedule = self.own["schedule"] = torch.optim.lr_scheduler.StepLR(state.optimizer, 1)
            (state.first if says else state).restore(schedule=schedule)
            return int(schedule.last_epoch + state.saved.step)

        self.expect_refused("`state.first.restore`", functools.partial(self.train, functools.partial(position, False)))
        self.expect_exact(functools.partial(self.train, functools.partial(position, True)))


class Draws(Trials):
    def test_none_may_follow_a_read_of_the_commit(self) -> None:
        def train(draw: Code, is_late: bool, state: State) -> None:
            if is_late and state.saved.step == 0:
                draw(state)
            offset, numbers = float(draw(state)), itertools.count(state.saved.step)
            loop(state, lambda: noise() + offset * next(numbers))

        for draw in (
            lambda _: torch.rand(()),
            lambda _: random.random(),
            lambda _: np.random.rand(),
            lambda state: state.dice.random(),
        ):
            self.expect_refused("Read `state.saved` after the last draw", functools.partial(train, draw, True))
            self.expect_exact(functools.partial(train, draw, False))

    def test_one_may_be_forked(self) -> None:
        def train(state: State) -> None:
            offset = torch.rand(())
            with torch.random.fork_rng():
                torch.rand(state.saved.step + 1)
            loop(state, lambda: noise() + offset)

        self.expect_exact(train)


@dataclasses.dataclass(frozen=True)
class Labels:
    left: frozenset[int]


class FrozenSet(Trials):
    def test_it_keeps_its_order(self) -> None:
        def train(wrap: Any, unwrap: Any, state: State) -> None:
            for number in state.steps(STEPS):
                for owner in state, state.model:
                    if number % 3 == 0:
                        owner.held = wrap(frozenset(range(7, 16 + 8 * number, 8)))
                    step(state, noise() * list(unwrap(owner.held)).index(7))

        for wrap, unwrap in (
            (frozenset, frozenset),
            (Labels, lambda held: held.left),
            (lambda each: [(each,)], lambda held: held[0][0]),
            (lambda each: {each: 0}, min),
            (lambda each: {each}, min),
        ):
            self.expect_exact(functools.partial(train, wrap, unwrap))


def copy_model(state: State) -> None:
    state.teacher = copy.deepcopy(state.model)


def load_teacher(state: State) -> None:
    state.teacher.load_state_dict(state.model.state_dict())


class Renamed(Trials):
    """`train` names a part of the state before its loop, and again when a round has replaced that."""

    def test_an_optimizers_group(self) -> None:
        def train(way: str, state: State) -> None:
            def fresh() -> Any:
                return torch.optim.SGD(state.model.parameters(), 0.02, momentum=0.5)

            if way == "before the loop":
                state.optimizer = fresh()
            group = state.optimizer.param_groups[0]
            for number in state.steps(STEPS):
                if number == 1 and way == "replaced":
                    state.optimizer = fresh()
                elif number == 1 and way != "before the loop":
                    state.optimizer.load_state_dict(fresh().state_dict())
                group = state.optimizer.param_groups[0] if number == 1 and way != "asked" else group
                (state.optimizer.param_groups[0] if way == "asked" else group)["lr"] *= 0.9
                step(state, noise())

        self.expect_refused("write `state.optimizer.load_state_dict", functools.partial(train, "replaced"))
        self.expect_refused("the variable `group`", functools.partial(train, "loaded"))
        for way in "before the loop", "asked":
            self.expect_exact(functools.partial(train, way))

    def test_a_teachers_weights(self) -> None:
        def train(renew: Code, state: State) -> None:
            weights = state.teacher.state_dict()
            for number in state.steps(STEPS):
                if number == 1:
                    renew(state)
                step(state, noise() + weights["0.bias"] + state.teacher[0].bias.data)
                weights["0.bias"] += 1

        self.expect_refused("write `state.teacher.load_state_dict", functools.partial(train, copy_model), copy_model)
        self.expect_exact(functools.partial(train, load_teacher), copy_model)

    def test_data_that_has_moved(self) -> None:
        def train(state: State) -> Any:
            state.losses, state.history = [], []
            for number in state.steps(STEPS):
                step(state)
                state.history.append(state.losses)
                state.losses = [number]
            return state.history

        self.expect_exact(train)

    def test_data(self) -> None:
        def prepare(make: Any, state: State) -> Any:
            state.sums = make([0.0])
            return state.sums

        def train(make: Any, follows: bool, state: State) -> None:
            sums = state.first.sums
            for number in state.steps(STEPS):
                if number == 1:
                    sums = (sums, prepare(make, state))[follows]
                state.sums[0] += 1
                step(state, noise() / float(state.sums[0] + 1))

        for make in list, collections.deque, np.array, torch.tensor, lambda each: dict(enumerate(each)):
            self.expect_exact(functools.partial(train, make, False), functools.partial(prepare, make))
            self.expect_refused(
                "variable `sums`", functools.partial(train, make, True), functools.partial(prepare, make)
            )


def falling(number: int, total: int) -> float:
    return 1 - number / total


def add_schedule(state: State) -> None:
    state.schedule = torch.optim.lr_scheduler.StepLR(state.optimizer, 1)


def clip_in_step(state: State) -> None:
    @functools.wraps(inner := state.optimizer.step)
    def clipped() -> None:
        nn.utils.clip_grad_norm_(state.model.parameters(), 0.1)
        inner()

    state.optimizer.step = clipped


def only_once(change: Code) -> Code:
    """Once in each process, each of which has a state of its own."""
    changed: list[State] = []

    def change_if_new(state: State) -> None:
        if not any(each is state for each in changed):
            changed.append(state)
            change(state)

    return change_if_new


def loop_after(*changes: Code) -> Code:
    def train(state: State) -> None:
        for change in changes:
            change(state)
        loop(state)

    return train


def bind_clipping(state: State) -> None:
    clip_in_step(state)
    clipped = state.optimizer.step
    state.optimizer.step = types.MethodType(lambda _: clipped(), state.optimizer)


def fail_if_due(_: State) -> None:
    if next(failures):
        raise Failure


def restore_schedule(state: State) -> None:
    state.restore(schedule=torch.optim.lr_scheduler.StepLR(state.optimizer, 1))


class MethodsOfTrain(Trials):
    def test_each_is_refused_without_a_failure(self) -> None:
        def halve(state: State) -> None:
            inner = state.optimizer.step
            state.optimizer.step = lambda: (inner(), state.model[0].bias.data.mul_(0.5))

        for changes in [only_once(clip_in_step)], [clip_in_step], [only_once(clip_in_step), halve]:
            for prepare in id, add_schedule:
                self.expect_refused("`state.optimizer.step`.*before `survive`", loop_after(*changes), prepare)
        self.expect_refused("before `survive`", loop_after(halve), clip_in_step)
        self.expect_refused("before `survive`", loop_after(lambda state: setattr(state.model, "forward", torch.tanh)))
        self.expect_exact(loop, lambda state: (clip_in_step(state), halve(state)))


class WrappedStep(Trials):
    def test_once_before_survive(self) -> None:
        self.expect_exact(loop, clip_in_step)
        self.expect_exact(loop, lambda state: (add_schedule(state), clip_in_step(state)))

    def test_once_under_a_scheduler_of_each_call(self) -> None:
        self.expect_exact(loop_after(restore_schedule), bind_clipping)
        self.expect_exact(loop_after(restore_schedule))
        for changes in (restore_schedule,), (fail_if_due, restore_schedule), (restore_schedule, fail_if_due):
            for failing in (), (0,):
                train = loop_after(only_once(bind_clipping), *changes)
                self.assertRaisesRegex(RuntimeError, "step`.*before `survive`", outcome, train, id, failing)

    def test_once_without_a_loop(self) -> None:
        def train(change: Code, state: State) -> None:
            change(state)
            fail_if_due(state)

        outcome(functools.partial(train, clip_in_step), id, (0,))
        once = functools.partial(train, only_once(clip_in_step))
        self.assertRaisesRegex(RuntimeError, "step`.*before `survive`", outcome, once, id, (0,))

    def test_once_in_each_call_but_only_for_the_setup(self) -> None:
        def borrow(state: State) -> None:
            first = state.optimizer.step
            clip_in_step(state)
            fail_if_due(state)
            state.optimizer.step = first

        for prepare in id, add_schedule:
            self.expect_exact(loop_after(borrow), prepare)

    def test_once_and_then_a_failure_before_the_loop(self) -> None:
        def train(state: State) -> None:
            if next(failures):
                clip_in_step(state)
                raise Failure
            loop(state)

        self.assertRaisesRegex(RuntimeError, "step`.*before `survive`", outcome, train, id, (0,))

    def test_in_a_round(self) -> None:
        def train(change: Code, state: State) -> None:
            loop(state, lambda: (state.step == 1 and change(state)) or noise())

        def wrap_for_a_while(state: State) -> None:
            first = state.optimizer.step
            clip_in_step(state)
            state.optimizer.step = first

        def renew(state: State) -> None:
            state.optimizer = torch.optim.SGD(state.model.parameters(), 0.1)
            add_schedule(state)

        for prepare in id, add_schedule:
            self.expect_refused("other functions", functools.partial(train, clip_in_step), prepare)
            self.expect_exact(functools.partial(train, wrap_for_a_while), prepare)
        self.expect_refused("load_state_dict", functools.partial(train, renew), add_schedule)


class NewFunctions(Trials):
    def expect(self, change: Callable[[int, State], None], reason: str) -> None:
        """The change is made with a 10 before `survive`, and again in a round."""

        def train(value: int, state: State) -> None:
            loop(state, lambda: (state.step == 1 and change(value, state)) or noise())

        self.expect_exact(functools.partial(train, 10), functools.partial(change, 10))
        self.expect_refused(reason, functools.partial(train, 20), functools.partial(change, 10))

    def test_a_schedulers_rule(self) -> None:
        def change(total: int, state: State) -> None:
            state.schedule = torch.optim.lr_scheduler.LambdaLR(state.optimizer, functools.partial(falling, total=total))

        self.expect(change, "other functions")

    def test_a_method(self) -> None:
        def change(divisor: int, state: State) -> None:
            state.model[1].forward = lambda inputs: inputs / divisor

        self.expect(change, "other functions")


def halve(*arguments: Any) -> Any:
    return arguments[-1] / 2


class NewModules(Trials):
    def test_a_round_may_make_none(self) -> None:
        def renew(state: State) -> None:
            state.model[1] = nn.Linear(4, 1)

        self.expect_refused(
            "write `state.model.*load_state_dict", lambda state: loop(state, lambda: renew(state) or noise())
        )

    def test_the_hooks_of_one_that_the_setup_has_made_may_be_removed(self) -> None:
        def train(removes: bool, state: State) -> None:
            state.model[1] = nn.Linear(4, 1)
            handle = state.model[1].register_forward_hook(Scale())
            for number in state.steps(STEPS):
                if removes and number == 1:
                    handle.remove()
                step(state, noise())

        for removes in False, True:
            self.expect_exact(
                functools.partial(train, removes), lambda state: state.model[1].register_forward_hook(halve)
            )

    def test_a_round_may_give_that_one_no_hook(self) -> None:
        def train(state: State) -> None:
            copy_model(state)
            loop(state, lambda: state.teacher.register_forward_hook(halve) and noise())

        self.expect_refused("a round of the loop has registered it", train, copy_model)

    def test_a_copy_has_the_hooks_that_the_model_had_then(self) -> None:
        def train(state: State) -> None:
            handle = state.model.register_forward_hook(halve)
            state.model[1].register_full_backward_hook(lambda _, inputs, __: (inputs[0] * 3,))
            copy_model(state)
            for number in state.steps(STEPS):
                if number == 2:
                    handle.remove()
                if number in (1, 3):
                    load_teacher(state)
                (outputs := state.teacher(inputs := noise().requires_grad_())).sum().backward()
                step(state, inputs.grad + outputs.detach())

        self.expect_exact(train, copy_model)


class ZippedWithPlainData(Trials):
    def test_it_may_come_first(self) -> None:
        def train(rates_from: Callable[[int], Any], state: State) -> None:
            for rate, _ in zip(rates_from(state.saved.step), state.steps(STEPS)):
                step(state, noise() * torch.as_tensor(rate).sum().item())

        rates = [0.1 * each for each in range(STEPS + 1)]
        for rates_from in (
            lambda first: np.array(rates)[first:],
            lambda first: torch.tensor(rates)[first:],
            lambda first: dict.fromkeys(rates[first:]),
            lambda first: dict(enumerate(rates[first:], first)).items(),
            lambda first: reversed(tuple(rates[: STEPS + 1 - first])),
            lambda first: enumerate(rates[first:], first),
            lambda first: zip(itertools.count(first), itertools.repeat(1)),
            lambda first: itertools.islice(itertools.cycle([1, 2, 3]), first, None),
        ):
            self.expect_exact(functools.partial(train, rates_from))

    def test_the_programs_code_may_not(self) -> None:
        class Noisy:
            def __getitem__(self, _: int) -> torch.Tensor:
                return noise()

        def train(source: Code, state: State) -> None:
            for _ in zip(itertools.count(), source(state.first), state.steps(STEPS)):
                step(state)

        def prepare(state: State) -> None:
            state.stream = Stream()

        for source in (
            lambda _: Noisy(),
            lambda _: iter(random.random, None),
            lambda state: enumerate(state.stream),
            lambda state: itertools.chain([0], state.stream),
            lambda state: itertools.cycle(zip([0] * STEPS, itertools.islice(state.stream, STEPS))),
        ):
            self.expect_refused("Put the loop first", functools.partial(train, source), prepare)

    def test_an_iterator_of_the_state_may_not(self) -> None:
        class Counter:
            def __init__(self) -> None:
                self.numbers = itertools.count()

            def state_dict(self) -> dict[str, int]:
                return {"next": next(copy.copy(self.numbers))}

            def load_state_dict(self, saved: dict[str, int]) -> None:
                self.numbers = itertools.count(saved["next"])

        def train(source: Code, state: State) -> None:
            for _ in zip(source(state.first), state.steps(STEPS)):
                step(state)

        def prepare(state: State) -> None:
            state.pickled, state.rates, state.counter = True, iter([1] * STEPS), Counter()

        for source in lambda state: state.rates, lambda state: enumerate(state.counter.numbers):
            self.expect_refused("Put the loop first", functools.partial(train, source), prepare)


class RemovedHook(Trials):
    def test_the_next_keeps_its_own_variables(self) -> None:
        def counting() -> Any:
            def hook(*arguments: Any) -> Any:
                nonlocal calls
                return arguments[-1] / (calls := calls + 1)

            calls = 0
            return hook

        def train(state: State) -> None:
            handles = [each.register_forward_hook(counting()) for each in state.model]
            for _ in state.steps(STEPS):
                step(state, noise())
                handles[0].remove()

        self.expect_exact(train)


class Shared(Trials):
    def test_the_state_may_take_what_train_has_added(self) -> None:
        def train(state: State) -> Any:
            count, log, weight = torch.zeros(1), [], nn.Parameter(torch.zeros(1))
            state.weight = weight
            state.first.restore(count=count, log=log, weight=weight)
            for number in state.steps(STEPS):
                state.count, state.log = count, log
                count += 1
                weight.data += count
                log.append(number)
                step(state)
            return count.item(), weight.item(), log, state.weight is weight

        self.expect_exact(train)


class MethodOfEachRound(Trials):
    def test_it_must_be_put_back_within_the_round(self) -> None:
        def train(puts_back: bool, state: State) -> None:
            for number in state.steps(STEPS):
                state.model[1].forward = lambda inputs, number=number: inputs / (number + 1)
                step(state, noise())
                if puts_back:
                    del state.model[1].forward

        self.expect_refused("other functions", functools.partial(train, False))
        self.expect_exact(functools.partial(train, True))


LAYOUTS: list[Callable[[Any], Any]] = [
    np.asfortranarray,
    np.transpose,
    lambda array: array.transpose(1, 2, 0),
    lambda array: array[::-1, :, ::-2],
    lambda array: array[:, 1],
    lambda array: np.broadcast_to(array, array.shape),
    lambda array: np.broadcast_to(array[0], array.shape),
    lambda array: np.broadcast_to(array[:0], (0, 5, 40)),
    lambda array: np.lib.stride_tricks.sliding_window_view(array, 3, 2),
    np.diagonal,
]


class Layouts(Trials):
    def test_arrays_keep_their_layout_and_their_memory(self) -> None:
        def renew(state: State) -> None:
            """Some are views of arrays of the state that change, and the others have memory of their own."""
            wholes, others = ([state.dice.random((4, 5, 40), np.float32) for _ in LAYOUTS] for _ in range(2))
            views = [view(each) for arrays in (wholes, others) for view, each in zip(LAYOUTS, arrays)]
            vars(state).update({f"view_{at}": each for at, each in enumerate(views)}, wholes=wholes)
            state.model.views = [view(each) for view, whole in zip(LAYOUTS, wholes) for each in (whole, whole + 1)]

        def prepare(is_pickled: bool, state: State) -> None:
            vars(state).update({"pickled": True} if is_pickled else {}, seen="")
            renew(state)

        def train(renewal: int | str, state: State) -> Any:
            if renewal == "before the loop":
                renew(state)
            for number in state.steps(STEPS):
                if number == renewal:
                    renew(state)
                for whole in state.wholes:
                    whole *= 1.1
                for each in *(vars(state)[f"view_{at}"] for at in range(2 * len(LAYOUTS))), *state.model.views:
                    blocks = [len(block) for block in np.nditer(each, ["external_loop", "zerosize_ok"])]
                    in_memory = zlib.crc32(each.ravel("K").tobytes()), each.size and np.sign(each.strides).tolist()
                    state.seen += f"{blocks[:1]} {in_memory} {each.flags.writeable} {each.sum().item()}\n"
                step(state)
            return hash(state.seen)

        for renewal, is_pickled in itertools.product(("never", "before the loop", 1), (False, True)):
            self.expect_exact(functools.partial(train, renewal), functools.partial(prepare, is_pickled))

    def test_a_column_comes_back_without_its_table(self) -> None:
        (inventory := Inventory({}, False)).root["column"] = np.ones((100, 1000))[:, 0]
        commit = {"state": inventory.pack(storages := StorageWriter())} | storages.buffers()
        column = copy_of(commit, "state", False)["column"]
        self.assertFalse(column.flags.forc)
        self.assertLessEqual(column.base.nbytes, 2 * column.nbytes)


class Stream:
    place = 0

    def state_dict(self) -> dict[str, int]:
        return {"place": self.place}

    def load_state_dict(self, saved: dict[str, int]) -> None:
        vars(self).update(saved)

    def __iter__(self) -> Any:
        while True:
            self.place += 1
            yield self.place


class Reopened(Trials):
    def test_a_stream_that_train_opens_again_goes_on(self) -> None:
        class File(Stream):
            def open(self, place: int) -> None:
                self.items = itertools.count(place + 1)

            def load_state_dict(self, saved: dict[str, int]) -> None:
                super().load_state_dict(saved)
                self.open(self.place)

        def train(state: State) -> None:
            state.first.stream.open(0)
            for _ in state.steps(STEPS):
                state.stream.place += 1
                step(state, noise() / next(state.stream.items))

        self.expect_exact(train, lambda state: setattr(state, "stream", File()))


class CopyOfHooksTensor(Trials):
    def test_it_is_restored_or_refused(self) -> None:
        class Damper:
            def __init__(self) -> None:
                self.calls = torch.zeros(())

            def __call__(self, *arguments: Any) -> Any:
                return arguments[-1] / self.calls.add_(1).item()

        def prepare(state: State) -> None:
            state.model[0].register_forward_hook(Damper())
            state.teacher = copy.deepcopy(state.model)

        def train(first: Code, renew: Code, state: State) -> None:
            first(state)
            for number in state.steps(STEPS):
                if number == 1:
                    renew(state)
                step(state, noise() + state.teacher(noise()).detach())

        for first in id, copy_model:
            self.expect_exact(functools.partial(train, first, load_teacher), prepare)
        self.expect_refused("write `state.teacher.load_state_dict", functools.partial(train, id, copy_model), prepare)


class Zipped(Trials):
    def test_the_loop_must_come_first(self) -> None:
        def train(pairs: Any, state: State) -> None:
            for first, second in pairs(state.steps(STEPS), state.first.stream):
                step(state, noise() / (first + second))

        def prepare(state: State) -> None:
            state.stream = Stream()

        self.expect_exact(functools.partial(train, zip), prepare)
        self.expect_exact(functools.partial(train, lambda steps, _: zip([1] * STEPS, steps)), prepare)
        for pairs in (
            lambda steps, data: zip(data, steps),
            lambda steps, data: zip(data, (each for each in steps)),
            lambda steps, data: zip(map(float, data), steps),
        ):
            self.expect_refused("Put the loop first", functools.partial(train, pairs), prepare)


class Opened(Trials):
    def test_an_iterator_that_has_read_its_position_before_the_loop_is_refused(self) -> None:
        class Eager(Stream):
            def __iter__(self) -> Any:
                return map(self.take, itertools.count(self.place + 1))

            def take(self, place: int) -> int:
                self.place = place
                return place

        def train(wrap: Code, is_restored: bool, state: State) -> None:
            state.first.restore(**{"stream": (stream := Eager())} if is_restored else {})
            stream = stream if is_restored else state.first.stream
            next(iter(stream))  # A look at the first sample is harmless.
            for _, place in zip(state.steps(STEPS), wrap(stream)):
                step(state, noise() / place)

        def prepare(state: State) -> None:
            state.stream = Eager()

        own = vars(Eager)["__iter__"]
        for is_restored, first in (False, prepare), (True, id):
            self.expect_refused("`itertools.chain`", functools.partial(train, iter, is_restored), first)
            self.expect_exact(functools.partial(train, itertools.chain, is_restored), first)
        self.assertIs(vars(Eager)["__iter__"], own)


class ZippedThroughGenerators(Trials):
    def test_the_loop_must_come_first(self) -> None:
        def train(state: State) -> None:
            batches = (each for each in state.first.stream)
            for first, second in zip((each for each in batches), state.steps(STEPS)):
                step(state, noise() / (first + second))

        def prepare(state: State) -> None:
            state.stream = Stream()

        self.expect_refused("Put the loop first", train, prepare)

    def test_draws_must_come_after_the_loop(self) -> None:
        def train(pairs: Any, state: State) -> None:
            for first, second in pairs(state.steps(STEPS), (noise() for _ in itertools.count())):
                step(state, first + second)

        self.expect_exact(functools.partial(train, zip))
        for pairs in (
            lambda steps, data: zip(data, steps),
            lambda steps, data: zip(data, itertools.takewhile(lambda _: True, steps)),
            lambda steps, data: map(lambda *pair: pair, data, steps),
            lambda steps, data: itertools.islice(itertools.zip_longest(data, steps), STEPS),
        ):
            self.expect_refused("Put the loop first", functools.partial(train, pairs))


class Parametrization(Trials):
    def test_it_may_be_removed_only_after_the_loop(self) -> None:
        def prepare(state: State) -> None:
            parametrize.register_parametrization(state.model[0], "weight", nn.Tanh())

        def merge(state: State) -> None:
            parametrize.remove_parametrizations(state.model[0], "weight")

        def train(state: State) -> None:
            loop(state)
            merge(state)
            step(state)

        self.assertEqual(outcome(train, prepare, (STEPS,)), outcome(train, prepare))
        self.expect_refused(
            "other hooks", lambda state: loop(state, lambda: (state.step == 1 and merge(state)) or noise()), prepare
        )


class Pruning(Trials):
    def test_it_may_be_repeated(self) -> None:
        def train(name: str, state: State) -> None:
            for _ in state.steps(STEPS):
                prune.l1_unstructured(state.model[0], name, 0.2)
                step(state, noise())

        def prepare(state: State) -> None:
            prune.identity(state.model[0], "weight")

        self.expect_exact(functools.partial(train, "weight"), prepare)
        self.expect_refused("other hooks", functools.partial(train, "bias"), prepare)


torch.optim.SGD([torch.zeros(())], 1)  # The first optimizer imports much of torch.
gc.freeze()  # Each of these hundreds of loops looks through all other objects.
unittest.main()
