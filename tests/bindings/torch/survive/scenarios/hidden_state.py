"""Programs whose hooks keep state, or that use random generators on their way back to a commit. Each must be refused
without a fault, or else end as a run in one piece does, in a survivor and in a replacement."""

import contextlib
import dataclasses
import functools
import heapq
import itertools
import logging
import random
import sys
import unittest
from collections.abc import Callable, Iterator
from typing import Any
from unittest import mock

import numpy as np
import torch
from torch import nn
from torch.utils.data import BatchSampler, DataLoader, SubsetRandomSampler, WeightedRandomSampler

import sennit
from sennit.torch import State
from sennit.torch._commits import Commits
from sennit.torch._generators import global_generators
from sennit.torch._hooks import Hooks
from sennit.torch._inventory import Inventory
from sennit.torch._second_try import Tries
from sennit.torch._wrappers import Wrappers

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
    state.step, state.batch = state.step + 1, state.batch + 1


def loop(state: State, inputs: Callable[[], torch.Tensor] = noise) -> None:
    while state.step < STEPS:
        step(state, inputs())
        state.commit()


def outcome(train: Code, prepare: Code, failing: tuple[int, ...] = (), is_replaced: bool = False) -> Any:
    global failures, history, total_calls
    failures, state = (each in failing for each in itertools.count()), None
    with contextlib.closing(sennit.Checkpoint(job, copies=0)) as checkpoint:
        while True:
            if state is None or is_replaced:
                seed_all(0)
                total_calls, history, model = 0, [], nn.Sequential(nn.Linear(4, 4), nn.Linear(4, 1))
                optimizer, dice = torch.optim.SGD(model.parameters(), 0.01), np.random.default_rng(0)
                prepare(state := State(model=model, optimizer=optimizer, epoch=0, batch=0, dice=dice))
                hooks, tries = Hooks(inventory := Inventory(vars(state), False, global_generators())), Tries()
            try:
                commits = Commits(checkpoint, inventory, Wrappers(), may_shrink=False, hooks=hooks, tries=tries)
                if not commits.go_back():
                    commits.save()
                state._commits = commits
                with contextlib.suppress(Failure), commits.watching():
                    return train(state), [each.tolist() for each in model.parameters()]
            finally:
                state._commits = None
                hooks.drop_later()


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
            while state.step < STEPS:
                with state.model.register_forward_hook(Scale()):
                    step(state)
                    state.commit()

        self.expect_refused("numbers`.*iterator", loop, counting)
        self.expect_refused("scales`.*not plain", loop, collecting)
        self.expect_refused("registered anew", renewing)


def counted(state: State, prepare: Callable[[], Any]) -> None:
    prepare()
    for number in range(state.step, STEPS):
        if number % 4 == 0:
            list(DataLoader(range(state.step + 1), shuffle=True))
        step(state, noise() * state.dice.normal())
        state.commit()


def counted_from_a_variable(state: State, prepare: Callable[[], Any]) -> None:
    first = state.step
    prepare()
    for _ in range(first, STEPS):
        step(state, torch.randn(2, 4) * random.random() * np.random.rand())
        state.commit()


def with_a_progress_bar(state: State, prepare: Callable[[], Any]) -> None:
    prepare()
    bar = iter(range(state.step, STEPS))
    for _ in bar:
        step(state, noise())
        state.commit()


def committing_first(state: State, prepare: Callable[[], Any]) -> None:
    prepare()
    while state.step < STEPS:
        state.commit()
        step(state, noise())


def by_epochs(state: State, prepare: Callable[[], Any]) -> None:
    prepare()
    state.commit()
    for _ in range(state.epoch, EPOCHS):
        for inputs in DataLoader(Noisy(range(BATCHES)), shuffle=True):
            step(state, inputs)
        state.epoch += 1
        state.commit()


class Noisy(list[int]):
    def __getitem__(self, index: Any) -> Any:
        return noise() + index


def within_epochs(batches: Callable[[State], Any]) -> Code:
    def train(state: State) -> None:
        while state.epoch < EPOCHS:
            epoch = batches(state)
            for inputs in itertools.islice(epoch, state.batch, None):
                step(state, torch.ones(2, 4) * inputs)
                state.commit()
            state.epoch, state.batch = state.epoch + 1, 0

    return train


def validate() -> None:
    """A loader without a generator draws from the global one as it starts."""
    list(DataLoader(range(2)))


def peek() -> None:
    next(iter(DataLoader([0])))


class WaysBack(Trials):
    loops = counted, counted_from_a_variable, with_a_progress_bar, committing_first, by_epochs
    preparations = (
        *(lambda: torch.rand(1), random.random, np.random.rand, peek),
        *(lambda: torch.manual_seed(0), lambda: random.seed(1), lambda: np.random.seed(1)),
    )

    def test_a_loop_may_draw_as_it_likes(self) -> None:
        self.expect_exact(loop)
        for each in self.loops:
            self.expect_exact(functools.partial(each, prepare=int))

    def test_a_draw_or_a_seed_before_it_is_taken_back(self) -> None:
        for each, prepare in itertools.product((counted, committing_first, by_epochs), self.preparations):
            self.expect_exact(functools.partial(each, prepare=prepare))
        self.expect_exact(lambda state: counted(state, state.dice.random))
        self.expect_exact(lambda state: (offset := noise(), loop(state, lambda: noise() + offset))[1])

    def test_or_refused_where_the_loops_start_is_not_seen(self) -> None:
        for each, prepare in itertools.product((counted_from_a_variable, with_a_progress_bar), self.preparations):
            if prepare is peek:
                self.expect_exact(functools.partial(each, prepare=prepare))
            else:
                self.expect_refused(r"    state.restore\(\)", functools.partial(each, prepare=prepare))
        self.expect_refused("torch's", lambda state: (state.commit(), torch.rand(1), loop(state)))
        self.expect_refused("NumPy's", lambda state: (state.restore(), np.random.rand(), loop(state)))

    def test_before_restore_it_gives_the_same_numbers_in_every_call(self) -> None:
        def train(state: State) -> None:
            offset = noise()
            seed_all(5)
            state.restore()
            loop(state, lambda: noise() + offset)

        self.expect_exact(train)
        for each in self.loops:
            self.expect_exact(lambda state, each=each: each(state, lambda: (noise(), state.restore())))

    def test_a_seed_is_allowed_where_it_does_no_harm(self) -> None:
        def seeding_once(state: State) -> None:
            if state.step == 0:
                seed_all(5)
            loop(state)

        self.expect_exact(seeding_once)
        self.expect_exact(lambda state: (seed_all(5), data := noise(), loop(state, lambda: data))[0])
        self.expect_exact(lambda state: (seed_all(5), loop(state, lambda: seed_all(state.step) or noise())))
        self.expect_exact(within_epochs(lambda state: seed_all(state.epoch) or np.random.permutation(BATCHES)))

    def test_an_epochs_order_must_be_kept_or_come_from_its_own_generator(self) -> None:
        def kept(state: State) -> Any:
            if state.batch == 0:
                state.order = torch.rand(BATCHES)
            return state.order

        def seeded_for_the_steps_too(state: State) -> Iterator[torch.Tensor]:
            seed_all(state.epoch)
            return (noise() for _ in range(BATCHES))

        self.expect_exact(within_epochs(kept))
        self.expect_exact(within_epochs(lambda state: np.random.default_rng(state.epoch).random(BATCHES)))
        self.expect_refused("each epoch", within_epochs(lambda _: torch.randperm(BATCHES)))
        self.expect_refused("each epoch", within_epochs(seeded_for_the_steps_too))

    @unittest.skipUnless(hasattr(torch, "compile"), "this torch has no compiler")
    def test_compiled_code_may_use_the_state(self) -> None:
        def train(state: State) -> None:
            @torch.compile(backend="eager", fullgraph=True)
            def inputs() -> torch.Tensor:
                (outputs := state.model[0](torch.randn(2, 4))).register_hook(lambda gradient: gradient / 2)
                return outputs

            loop(state, inputs)

        self.assertEqual(outcome(train, id, (2,)), outcome(train, id))

    def test_skipped_batches_draw_nothing(self) -> None:
        def loader(_: State) -> Any:
            return DataLoader(Noisy(range(BATCHES)), generator=torch.Generator())

        self.expect_exact(within_epochs(loader))
        self.expect_exact(within_epochs(lambda state: map(torch.add, loader(state), loader(state))))


class Samplers(Trials):
    def test_one_without_a_generator_is_refused(self) -> None:
        for sampler in WeightedRandomSampler([1] * 99, BATCHES), SubsetRandomSampler(range(BATCHES)):
            for generator in None, torch.Generator():
                for way in {"sampler": sampler}, {"batch_sampler": BatchSampler(sampler, 1, False)}:
                    loader = DataLoader(range(99), generator=generator, **way)
                    with self.assertRaisesRegex(RuntimeError, f"whose {type(sampler).__name__} has drawn"):
                        outcome(within_epochs(lambda _, loader=loader: loader), id)

    def test_one_that_is_seeded_once_is_refused(self) -> None:
        with self.assertRaisesRegex(RuntimeError, "was not seeded for that epoch"):
            outcome(
                within_epochs(lambda state: DataLoader(range(BATCHES), shuffle=True, generator=state.generator)),
                lambda state: setattr(state, "generator", torch.Generator().manual_seed(0)),
            )

    def test_two_loaders_may_share_one_seeding(self) -> None:
        def batches(state: State) -> Any:
            generator = torch.Generator().manual_seed(state.step // BATCHES)
            sampler = WeightedRandomSampler([1] * 99, BATCHES, generator=generator)
            weighted = DataLoader(range(99), sampler=sampler, generator=generator)
            return map(torch.add, weighted, DataLoader(range(BATCHES), shuffle=True, generator=generator))

        self.expect_exact(within_epochs(batches))


class Shuffling:
    def __init__(self, order: Callable[[], Any] | None = None) -> None:
        self.order, self.generator = order, np.random.default_rng(0)

    def __iter__(self) -> Iterator[int]:
        yield from map(int, self.order() if self.order else self.generator.integers(99, size=BATCHES))


class OwnSamplers(Trials):
    def test_one_that_draws_from_a_global_generator_is_refused(self) -> None:
        for order in lambda: torch.randperm(3), lambda: np.random.permutation(3), lambda: random.sample(range(9), 3):
            loader = DataLoader(range(99), sampler=Shuffling(order), generator=torch.Generator())
            self.expect_refused("sampler has drawn", within_epochs(lambda _, loader=loader: loader))

    def test_so_is_a_data_set_that_draws_its_order(self) -> None:
        data = type("Shards", (Shuffling, torch.utils.data.IterableDataset), {})(lambda: np.random.permutation(3))
        self.expect_refused("data set or sampler has drawn", within_epochs(lambda _: DataLoader(data)))

    def test_so_is_one_whose_generator_goes_on_from_epoch_to_epoch(self) -> None:
        for workers in 0, 1:
            loader = DataLoader(range(99), sampler=Shuffling(), num_workers=workers)
            self.expect_refused("`Shuffling.generator`", within_epochs(lambda _, loader=loader: loader))

    def test_also_between_epochs_unless_the_state_holds_it(self) -> None:
        def train(state: State) -> None:
            loader = DataLoader(range(BATCHES), shuffle=True, generator=getattr(state, "shuffler", torch.Generator()))
            state.commit()
            for _ in range(state.epoch, EPOCHS):
                for number in loader:
                    step(state, noise() * number)
                state.epoch += 1
                state.commit()

        self.expect_refused("`RandomSampler.generator`", train)
        self.expect_exact(train, lambda state: setattr(state, "shuffler", torch.Generator()))

    def test_one_that_is_seeded_for_each_epoch_is_exact(self) -> None:
        def loader(state: State) -> Any:
            sampler.generator = np.random.default_rng(state.epoch)
            return DataLoader(Noisy(range(99)), sampler=sampler)

        sampler = Shuffling()
        self.expect_exact(within_epochs(loader))


class SecondTries(Trials):
    def outcome_after_failure(self, train: Code) -> Any:
        outcome(train, id)
        return outcome(train, id, (4,))

    def test_a_hook_that_is_not_registered_again_is_refused(self) -> None:
        def train(state: State) -> None:
            while state.step < STEPS:
                if state.step == 2:
                    state.model[0].weight.register_hook(lambda gradient: gradient / 2)
                step(state)
                state.commit()

        self.assertRaisesRegex(RuntimeError, "removes the hooks", self.outcome_after_failure, train)
        self.assertRaisesRegex(RuntimeError, "removes the hooks", outcome, train, id, (4,), is_replaced=True)

    def test_so_is_a_step_that_would_be_made_twice(self) -> None:
        def train(state: State) -> None:
            for number in range(state.batch, STEPS):
                state.step = state.batch = number
                step(state)
                state.batch = number
                state.commit()

        self.assertRaisesRegex(RuntimeError, "as before the failure", self.outcome_after_failure, train)

    def test_so_is_one_after_the_last(self) -> None:
        def train(state: State) -> None:
            while True:
                step(state)
                state.commit()
                if state.step >= STEPS:
                    break
            if next(failures):
                raise Failure

        self.assertEqual(outcome(train, id, (4,), is_replaced=True), outcome(train, id))
        self.assertRaisesRegex(RuntimeError, "one more round", outcome, train, id, (STEPS,), is_replaced=True)

    def test_a_stream_of_data_is_not(self) -> None:
        def train(state: State) -> None:
            state.calls = getattr(state, "calls", 0) + 1
            while state.step < STEPS:
                state.optimizer.param_groups[0]["lr"] = 0.01 / next(stream)
                step(state, torch.randn(next(stream), 4))
                state.commit()
                validate()
            return state.calls

        stream = itertools.count(1)
        with self.assertWarnsRegex(RuntimeWarning, "another loss"):
            self.assertEqual(self.outcome_after_failure(train)[0], 2)


class OnceUnseen(Trials):
    """The programs of journal/bugs/survive_misses_hidden_state.md."""

    def test_draw_after_commit(self) -> None:
        def train(state: State) -> None:
            while state.step < STEPS:
                step(state, noise())
                state.commit()
                validate()

        self.expect_exact(train)

    def test_draw_between_loops(self) -> None:
        def train(state: State) -> None:
            while state.step < 2:
                step(state, noise())
                state.commit()
            validate()
            loop(state)

        self.expect_exact(train)

    def test_draw_when_resumed(self) -> None:
        def train(state: State) -> None:
            if state.step > 0:
                validate()
            loop(state)

        self.expect_exact(train)

    def test_variable_of_train(self) -> None:
        def train(state: State) -> None:
            scale = 1.0
            state.model.register_forward_hook(lambda *arguments: arguments[-1] * scale)
            while state.step < STEPS:
                step(state)
                scale /= 2
                state.commit()

        def from_the_state(state: State) -> None:
            scale, batches = 0.5**state.step, 0
            state.model.register_forward_hook(lambda *arguments: arguments[-1] * scale)
            state.model.register_forward_hook(lambda *_: logging.debug("batch %d of this call", batches))
            while state.step < STEPS:
                step(state)
                scale /= 2
                batches += 1
                state.commit()

        self.expect_refused(r"    state.scale = 1.0", train)
        self.expect_exact(from_the_state)

    def test_others(self) -> None:
        def prefetching(state: State) -> None:
            inputs = noise()
            while state.step < STEPS:
                step(state, inputs)
                inputs = noise()
                state.commit()

        def clearing_late(state: State, clears_first: bool = False) -> None:
            state.optimizer.zero_grad() if clears_first else None
            while state.step < STEPS:
                with mock.patch.object(state.optimizer, "zero_grad"):
                    step(state)
                state.commit()
                state.optimizer.zero_grad()

        def renewing(state: State, is_guarded: bool = False) -> None:
            if state.step == 0 if is_guarded else True:
                state.optimizer = torch.optim.SGD(state.model.parameters(), 0.02, momentum=0.5)
            loop(state)

        def not_counting(state: State) -> None:
            for state.epoch in range(state.epoch, STEPS):  # noqa: B020
                step(state)
                state.commit()

        self.expect_refused("on its way to a commit", prefetching)
        self.expect_refused("the gradients after a commit", clearing_late)
        self.expect_refused("`state.optimizer` on its way", renewing)
        self.expect_refused(r"    state.epoch = epoch \+ 1", not_counting)
        self.expect_exact(functools.partial(clearing_late, clears_first=True))
        self.expect_exact(functools.partial(renewing, is_guarded=True))

    def test_attribute_in_string(self) -> None:
        def register(state: State) -> None:
            def hook(*arguments: Any, name: str = "calls") -> Any:
                setattr(record, name, getattr(record, name) + 1)
                setattr(record, f"more_{name}", getattr(record, f"more_{name}", 0) + 1)
                return arguments[-1] / sum(vars(record).values())

            record = type("Counts", (), {"calls": 0})()
            state.model.register_forward_hook(hook)

        self.expect_exact(loop, register)


class Counting(nn.Module):
    calls = 0

    def forward(self, inputs: torch.Tensor) -> torch.Tensor:
        self.calls += 1
        return inputs


class Noting(nn.Module):
    def forward(self, inputs: torch.Tensor) -> torch.Tensor:
        self.rows, self.inputs = len(inputs), inputs
        return inputs / self.rows


def add_values(state: State) -> None:
    state.scale, state.history, state.table, state.mean = 1.0, [], {"sums": [0]}, torch.ones(())
    state.counting, state.noting, state.model.gain = Counting(), Noting(), 1.0
    state.model.register_buffer("offset", torch.zeros(()))


def scaled(state: State) -> torch.Tensor:
    """It depends on all of those."""
    counts = len(state.history) + state.table["sums"][0] + state.counting.calls
    return noise() * state.scale * state.mean * state.model.gain + state.model.offset + counts


def decay(state: State) -> None:
    state.scale *= 0.9


def decay_to_a_floor(state: State) -> None:
    state.scale = max(0.1, state.scale * 0.9)


def count_in_a_table(state: State) -> None:
    state.table["sums"][0] += 1


def raise_weight_decay(state: State) -> None:
    for group in state.optimizer.param_groups:
        group["weight_decay"] += 0.1


def raise_gain(state: State) -> None:
    state.model.gain *= 1.1


def with_epochs(state: State, first: Code = id, after_commit: Code = id, last: Code = id) -> None:
    while state.epoch < EPOCHS:
        first(state)
        for _ in range(state.batch, BATCHES):
            step(state, scaled(state))
            state.commit()
            after_commit(state)
        last(state)
        state.epoch, state.batch = state.epoch + 1, 0


class PlainChanges(Trials):
    """The programs of journal/bugs/survive_misses_plain_changes.md."""

    changes = (
        *(decay, decay_to_a_floor, count_in_a_table, raise_weight_decay, raise_gain),
        lambda state: state.history.append(0),
        lambda state: state.mean.mul_(0.9),
        lambda state: state.model.offset.add_(1),
    )

    def test_left_out(self) -> None:
        def train(state: State) -> None:
            while state.step < STEPS:
                step(state, noise() * state.scale)
                state.commit()
                state.scale *= 0.9

        line = train.__code__.co_firstlineno + 4
        self.expect_refused(f"`state.scale` after a commit, at or after line {line} .* Move this", train, add_values)
        unnamed = (
            lambda state: heapq.heappush(state.history, 0),
            lambda state: state.counting(torch.ones(1)),
        )
        for change in *self.changes, *unnamed:
            self.expect_refused("after a commit", functools.partial(with_epochs, after_commit=change), add_values)

    def test_also_if_a_failure_comes_before_the_next_commit(self) -> None:
        train = functools.partial(with_epochs, after_commit=lambda state: state.step == 2 and decay(state))
        self.assertRaisesRegex(RuntimeError, "`state.scale` after a commit", outcome, train, add_values, (2,))

    def test_repeated(self) -> None:
        def batches(state: State) -> list[float]:
            state.scale *= 0.9
            return [state.scale] * BATCHES

        self.expect_refused("`state.scale` on its way", within_epochs(batches), add_values)
        for change in self.changes:
            self.expect_refused("on its way to a commit", functools.partial(with_epochs, first=change), add_values)

    def test_or_else_once_it_has_been(self) -> None:
        train = functools.partial(with_epochs, first=lambda state: state.epoch == 1 and decay(state))
        outcome(train, add_values)
        self.assertRaisesRegex(RuntimeError, "`state.scale` on its way", outcome, train, add_values, (4,), True)

    def test_elsewhere_it_is_exact(self) -> None:
        def train(state: State, change: Code) -> None:
            change(state)
            with_epochs(state, first=lambda _: state.batch == 0 and change(state), last=change)

        for change in self.changes:
            self.expect_exact(functools.partial(train, change=change), add_values)

    def test_so_is_what_gives_the_same_again(self) -> None:
        def derive(state: State) -> None:
            state.scale = state.model.gain = state.optimizer.param_groups[0]["weight_decay"] = 0.5**state.epoch
            state.scale *= 2

        def probe(state: State) -> None:
            state.noting(torch.ones(state.step))

        self.expect_exact(functools.partial(with_epochs, first=derive, after_commit=probe), add_values)

    def test_an_end_that_is_decided_after_the_commit_is_refused(self) -> None:
        def train(state: State) -> None:
            while state.step < STEPS:
                step(state)
                state.commit()
                loss = 1 / state.step
                if loss < 0.3:
                    break

        self.expect_refused(f"whether to leave its loop, at line {train.__code__.co_firstlineno + 6} ", train)

    def test_one_that_is_known_by_then_only_if_the_loop_goes_on(self) -> None:
        def train(state: State, batches: int) -> None:
            while state.epoch < EPOCHS:
                for batch in range(state.batch, BATCHES):
                    step(state)
                    state.commit()
                    if batch + 1 == batches:
                        break
                state.epoch, state.batch = state.epoch + 1, 0

        self.expect_exact(functools.partial(train, batches=BATCHES))
        early = functools.partial(train, batches=2)
        self.assertEqual(outcome(early, id, (1,)), outcome(early, id))
        self.assertRaisesRegex(RuntimeError, "at line .* one more round", outcome, early, id, (2,), True)


with sennit.join(manual=sennit.ManualLaunch(0, 1)) as job:
    unittest.main()
