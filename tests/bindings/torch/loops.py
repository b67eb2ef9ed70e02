"""Loops of many shapes are interrupted wherever they could communicate, and go on from their last commit, in the same
objects or in a replacement's. Each must end as a run in one piece does."""

import collections
import contextlib
import dataclasses
import itertools
import random
import sys
import time
import unittest
import warnings

import numpy as np
import torch
from torch import nn

import sennit
from sennit.torch import State
from sennit.torch._commits import Commits
from sennit.torch._generators import global_generators
from sennit.torch._inventory import Inventory
from sennit.torch._wrappers import Wrappers

EPOCHS, BATCHES = 3, 2
STEPS = EPOCHS * BATCHES
torch.set_num_threads(1)


class Failure(Exception):
    pass


@dataclasses.dataclass
class Progress:
    epoch: int = 0
    weight: float = 1.0


class Holder:
    epoch = 0

    def state_dict(self):
        return {"epoch": self.epoch}

    def load_state_dict(self, saved):
        self.epoch = saved["epoch"]


def fresh_state():
    torch.manual_seed(0)
    model = nn.Sequential(nn.utils.spectral_norm(nn.Linear(4, 4)), nn.BatchNorm1d(4), nn.Linear(4, 1))
    optimizer = torch.optim.Adam(model.parameters(), 0.05)
    return State(
        model=model,
        optimizer=optimizer,
        schedule=torch.optim.lr_scheduler.ExponentialLR(optimizer, 0.9),
        epoch=0,
        batch=0,
        noise=1.0,
        second=torch.optim.LBFGS(model.parameters(), 0.1, max_iter=3),
        progress=Progress(),
        holder=Holder(),
        is_reset=False,
        losses=[],
        average=torch.zeros(1),
        seen=collections.Counter(),
        array=np.ones(2),
        recent=collections.deque(maxlen=3),
        dice=random.Random(0),
    )


def gradients(state, *seeds):
    inputs = torch.randn(8, 4, generator=torch.Generator().manual_seed(hash((state.step, *seeds))))
    loss = (state.model(inputs * state.noise) - 1).square().mean()
    loss.backward()
    communicate()
    return loss


def update(state, *seeds):
    state.optimizer.zero_grad()
    gradients(state, *seeds)
    state.optimizer.step()


def change_early(state):
    state.noise *= 0.9
    state.progress.weight /= 2
    state.average += state.noise
    state.array *= 3
    state.recent.append(state.noise)
    state.losses.append(state.noise)
    state.model[2].weight.data *= 0.9
    with torch.no_grad():
        state.model(torch.eye(4))
    communicate()


def over_steps(state):
    while state.step < STEPS:
        state.commit()
        change_early(state)
        state.schedule.step()
        update(state)
        state.step += 1
        state.losses.append(0.5)


def over_epochs(state):
    while state.epoch < EPOCHS:
        if state.batch == 0:
            state.noise += 1
        for batch in itertools.islice(range(BATCHES), state.batch, None):
            change_early(state)
            update(state, state.epoch, batch)
            state.step += 1
            state.batch += 1
            state.commit()
        communicate()
        state.schedule.step()
        state.epoch, state.batch = state.epoch + 1, 0


def with_epochs_from_the_step(state):
    def run_epoch(epoch):
        for batch in range(state.step % BATCHES, BATCHES):
            state.commit()
            change_early(state)
            update(state, epoch, batch)
            state.step += 1

    for epoch in range(state.step // BATCHES, EPOCHS):
        state.commit()
        run_epoch(epoch)
        state.schedule.step()
        communicate()


def breaking_out(state):
    for epoch in range(state.step // BATCHES, EPOCHS):
        for batch in itertools.count(state.step % BATCHES):
            if batch == BATCHES:
                break
            state.commit()
            change_early(state)
            update(state, epoch, batch)
            state.step += 1
        state.schedule.step()
        communicate()


def with_the_state_as_loop_variables(state):
    for state.epoch in range(state.epoch, EPOCHS):  # noqa: B020
        for state.batch in range(state.batch, BATCHES):  # noqa: B020
            state.commit()
            communicate()
            update(state, state.epoch, state.batch)
            state.step += 1
        state.schedule.step()
        state.batch = 0


def with_the_step_as_loop_variable(state):
    for state.step in range(state.step, STEPS):  # noqa: B020
        state.commit()
        update(state)


def noting_the_epoch_in(name):
    def loop(state):
        for epoch in range(getattr(state, name).epoch, EPOCHS):
            getattr(state, name).epoch = epoch
            while state.batch < BATCHES:
                state.commit()
                update(state, epoch)
                state.step, state.batch = state.step + 1, state.batch + 1
            state.batch = 0

    return loop


def noting_the_random_state(state):
    torch.set_rng_state(getattr(state, "random", torch.get_rng_state()))
    while state.step < STEPS:
        state.random = torch.get_rng_state()
        state.commit()
        update(state, torch.randint(1000, ()).item())
        state.step += 1


def with_a_forward_between_its_counts(state):
    while state.batch < STEPS:
        state.commit()
        update(state)
        state.step += 1
        state.model[2](torch.ones(4))
        state.batch += 1
        communicate()


def with_a_flag(state):
    while state.step < STEPS:
        state.commit()
        if state.step == 3 and not state.is_reset:
            state.is_reset = True
            state.model[2].weight.data /= 2
        update(state)
        state.step += 1


def accumulating(state):
    for batch in range(state.step * 3, STEPS * 3):
        if batch % 3 == 0:
            state.commit()
        state.model[2].weight.data *= 0.9
        gradients(state, batch)
        state.seen["samples"] += state.dice.randrange(100)
        if batch % 3 == 2:
            state.optimizer.step()
            state.optimizer.zero_grad()
            state.step += 1


def in_two_phases(state):
    while state.step < 3:
        state.commit()
        update(state)
        state.step += 1
    while state.step < STEPS:
        state.commit()
        state.second.step(lambda: (state.second.zero_grad(), gradients(state))[1])
        state.step += 1


def count_early(state):
    state.seen["samples"] += 8
    state.schedule.step()
    update(state, state.seen["samples"])
    state.step += 1


def counting_in_a_second_loop(state):
    while state.step < 3:
        update(state)
        state.step += 1
        state.commit()
    if state.step == 3:
        state.noise /= 2
    while state.step < STEPS:
        count_early(state)
        state.commit()


def counting_in_a_second_function(state):
    def warm_up():
        for _ in range(state.step, STEPS):
            state.commit()
            update(state)
            state.step += 1
            if state.step == 3:
                break

    def go_on():
        for _ in range(state.step, STEPS):
            state.commit()
            count_early(state)

    if state.step < 3:
        warm_up()
    go_on()


def with_two_loops_in_each_epoch(state):
    while state.epoch < EPOCHS:
        for _ in range(state.batch, 1):
            state.commit()
            count_early(state)
            state.batch += 1
        for _ in range(state.batch, BATCHES):
            state.commit()
            count_early(state)
            state.batch += 1
        state.epoch, state.batch = state.epoch + 1, 0


def preparing_its_second_loop_once(prepare):
    def loop(state):
        if state.step < 3:
            state.model[2].bias.requires_grad = False
            while state.step < 3:
                state.commit()
                update(state)
                state.step += 1
            prepare(state)
        while state.step < STEPS:
            state.commit()
            update(state)
            state.step += 1

    return loop


def needing_what_its_first_loop_has_left(state):
    state.began = 0.0
    if state.step < 3:
        while state.step < 3:
            state.commit()
            update(state)
            state.step += 1
        state.scale = 0.5
    while state.step < STEPS:
        state.commit()
        state.began, state.noise = time.perf_counter(), state.scale
        update(state)
        state.step += 1


def validating_at_the_top(state):
    while state.step < STEPS:
        state.commit()
        was_training = state.model.training
        state.model.eval()
        communicate()
        state.model.train(was_training)
        update(state)
        state.step += 1


def continuing_without_a_position(state):
    batch = state.step * 2
    while state.step < 3:
        communicate()
        gradients(state, batch := batch + 1)
        if batch % 2:
            continue
        state.optimizer.step()
        state.optimizer.zero_grad()
        state.step += 1
        state.commit()


def clearing_what_an_epoch_has_left(state):
    for _ in range(state.step, 3):
        state.commit()
        communicate()
        state.optimizer.zero_grad()
        for batch in range(3):
            state.model[2](torch.ones(4) * batch).backward()
            if batch == 1:
                communicate()
                state.optimizer.step()
                state.step += 1
        state.schedule.step()


def counting_batches_before_the_update(state):
    for epoch in range(state.step // 3, 2):
        while state.step < epoch * 3 + 3:
            state.commit()
            gradients(state)
            state.step += 1
            if state.step % 2 == 0:
                state.optimizer.step()
                state.optimizer.zero_grad()
        communicate()


def counting_batches_as_loop_variable(state):
    for state.step in range(state.step, STEPS):  # noqa: B020
        state.commit()
        communicate()
        if state.step % 3 == 0:
            state.optimizer.zero_grad()
        gradients(state)
        if state.step % 3 == 2:
            state.optimizer.step()


def leaving_gradients_unused(state):
    last = torch.optim.SGD(state.model[2].parameters(), 0.1)
    while state.step < STEPS:
        state.commit()
        gradients(state)
        last.step()
        last.zero_grad(set_to_none=True)
        state.step += 1
        communicate()


def with_two_updates(state):
    def step():
        update(state, 0)
        update(state, 1)
        state.step += 1

    with torch.enable_grad():
        while state.step < STEPS:
            state.commit()
            step()


def counted_by_a_generator(state):
    def steps():
        while state.step < STEPS:
            yield
            state.step += 1

    for _ in steps():
        state.commit()
        change_early(state)
        update(state)


def counting_early(state):
    while state.step < STEPS:
        state.commit()
        state.seen["samples"] += state.dice.randrange(100)
        change_early(state)
        update(state, state.seen["samples"])
        state.step += 1


def counting_its_batch_early(state):
    while state.epoch < EPOCHS:
        while state.batch < BATCHES:
            state.commit()
            state.batch += 1
            update(state, state.epoch, state.batch)
            state.step += 1
        state.schedule.step()
        state.epoch, state.batch = state.epoch + 1, 0


def ending_epochs_in_a_generator(state):
    def batches():
        while True:
            yield from range(state.step % BATCHES, BATCHES)
            state.schedule.step()
            communicate()

    for batch in itertools.islice(batches(), STEPS - state.step):
        state.commit()
        update(state, batch)
        state.step += 1


def noting_its_position_in_a_float(state):
    for batch in range(int(state.noise), STEPS):
        state.noise = float(batch)
        state.commit()
        communicate()
        update(state, batch)
        state.step += 1


def noting_the_time(state):
    while state.step < STEPS:
        state.commit()
        state.began = time.perf_counter()
        change_early(state)
        update(state)
        state.step += 1


def noting_the_time_of_a_later_epoch(state):
    for epoch in range(first := state.step // BATCHES, EPOCHS):
        state.began = time.perf_counter()
        if epoch > first:
            state.schedule.step()
        for batch in range(state.step % BATCHES, BATCHES):
            state.commit()
            update(state, epoch, batch)
            state.step += 1


def adding_a_group(state):
    while state.step < STEPS:
        state.commit()
        if state.step == 3 and len(state.optimizer.param_groups) == 1:
            state.optimizer.add_param_group({"params": nn.Parameter(torch.ones(1))})
        update(state)
        state.step += 1


def without_gradients(state):
    while state.step < STEPS:
        state.commit()
        change_early(state)
        state.step += 1


def outcome(loop, failures=(), is_replaced=False):
    """`failures` are the numbers of the communications that fail. Also returns how many there were."""
    global communicate
    numbers, state, checkpoint = itertools.count(), None, sennit.Checkpoint(job, copies=0)

    def communicate():
        assert sys.gettrace() is None and sys.getprofile() is None
        if next(numbers) in failures:
            raise Failure

    while True:
        if state is None or is_replaced:
            state = fresh_state()
            inventory = Inventory(vars(state), False, global_generators())
        state._commits = commits = Commits(checkpoint, inventory, Wrappers(), may_shrink=False)
        if not commits.go_back():
            commits.save()
        with contextlib.suppress(Failure), contextlib.nullcontext() if failures else commits.watching():
            loop(state)
            break
    checkpoint.close()
    tensors = [each.tolist() for each in (*state.model.state_dict().values(), state.average, state.array)]
    return (tensors, state.losses, state.progress, state.seen, state.recent, state.schedule.last_epoch), next(numbers)


class Trials(unittest.TestCase):
    def expect_exact(self, *loops):
        warnings.filterwarnings("ignore", "Detected call of `lr_scheduler")
        for loop in loops:
            expected, communications = outcome(loop)
            for first in range(communications):
                for failures, is_replaced in ({first}, False), ({first, first + 1}, False), ({first}, True):
                    with self.subTest(loop=loop.__name__, failures=failures, is_replaced=is_replaced):
                        self.assertEqual(outcome(loop, failures, is_replaced)[0], expected)


class Loops(Trials):
    def test_what_a_step_changes_before_its_forward_is_taken_back(self):
        self.expect_exact(over_steps, over_epochs, with_epochs_from_the_step, breaking_out, accumulating)
        self.expect_exact(counted_by_a_generator, counting_early, counting_its_batch_early, without_gradients)

    def test_a_position_may_be_noted_anywhere(self):
        self.expect_exact(with_the_state_as_loop_variables, with_the_step_as_loop_variable, noting_the_random_state)
        self.expect_exact(noting_the_epoch_in("progress"), noting_the_epoch_in("holder"), with_a_flag)
        self.expect_exact(noting_its_position_in_a_float, with_a_forward_between_its_counts)

    def test_a_step_need_not_be_repeatable(self):
        self.expect_exact(noting_the_time, noting_the_time_of_a_later_epoch)

    def test_the_mode_of_a_validation_is_not_kept(self):
        self.expect_exact(validating_at_the_top)


class Gradients(Trials):
    def test_updates_within_a_step_are_taken_back(self):
        self.expect_exact(in_two_phases, with_two_updates, adding_a_group)

    def test_gradients_since_the_commit_are_dropped(self):
        self.expect_exact(continuing_without_a_position, clearing_what_an_epoch_has_left)

    def test_gradients_before_the_commit_are_kept(self):
        self.expect_exact(counting_batches_before_the_update, counting_batches_as_loop_variable)
        self.expect_exact(leaving_gradients_unused)


class Phases(Trials):
    def test_the_first_round_of_a_second_loop_is_taken_back(self):
        self.expect_exact(counting_in_a_second_loop, counting_in_a_second_function, with_two_loops_in_each_epoch)

    def test_what_comes_once_between_two_loops_happens_once(self):
        for prepare in lambda state: state.schedule.step(), lambda state: state.model.requires_grad_():
            self.expect_exact(preparing_its_second_loop_once(prepare))
        self.expect_exact(needing_what_its_first_loop_has_left, ending_epochs_in_a_generator)


with sennit.join(manual=sennit.ManualLaunch(0, 1)) as job:
    unittest.main()
