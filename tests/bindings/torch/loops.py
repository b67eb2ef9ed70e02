"""Loops of many shapes are interrupted wherever they could communicate, and go on from their last commit, in the same
objects or in a replacement's. Each must end as a run in one piece does."""

import collections
import contextlib
import dataclasses
import gc
import itertools
import random
import sys
import time
import unittest
import warnings

import numpy as np
import torch
from survive.scenarios import solo
from torch import nn

from sennit.torch import State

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
    for _ in state.steps(STEPS):
        change_early(state)
        state.schedule.step()
        update(state)
        state.losses.append(0.5)


def over_epochs(state):
    for batch in state.batches(range(BATCHES), 1, epochs=EPOCHS):
        state.noise += batch.begins_epoch
        change_early(state)
        update(state, batch.epoch, batch.data.item())
        if batch.ends_epoch:
            communicate()
            state.schedule.step()
            communicate()


def changing_before_and_after(state):
    change_early(state.first)
    for _ in state.steps(3):
        update(state)
        last = state.noise * state.step
    change_early(state)
    state.losses.append(last)


def breaking_out(state):
    for step in state.steps():
        change_early(state)
        update(state)
        if step == 3:
            break
    communicate()


def noting_its_position(state):
    for step in state.steps(STEPS):
        state.batch += 1
        state.progress.epoch += step % BATCHES
        update(state, state.progress.epoch, state.holder.epoch, state.batch)
        state.holder.epoch += step % BATCHES
        state.model[2](torch.ones(4))
        communicate()


def noting_the_random_state(state):
    torch.set_rng_state(getattr(state.saved, "random", torch.get_rng_state()))
    for _ in state.steps(STEPS):
        state.random = torch.get_rng_state()
        update(state, torch.randint(1000, ()).item())


def with_a_flag(state):
    for step in state.steps(STEPS):
        if step >= 3 and not state.is_reset:
            state.is_reset = True
            state.model[2].weight.data /= 2
        update(state)


def accumulating(every):
    def loop(state):
        for batch in state.steps(STEPS * 2, every=every):
            state.model[2].weight.data *= 0.9
            gradients(state, batch)
            state.seen["samples"] += state.dice.randrange(100)
            if batch % 3 != 2:
                continue
            state.optimizer.step()
            state.optimizer.zero_grad()

    return loop


def in_two_phases(state):
    for step in state.steps(STEPS):
        if step < 3:
            update(state)
        else:
            state.second.step(lambda: (state.second.zero_grad(), gradients(state))[1])


def counting_in_a_second_phase(state):
    for step in state.steps(STEPS):
        if step == 3:
            state.noise /= 2
        if step >= 3:
            state.seen["samples"] += 8
            state.schedule.step()
        update(state, state.seen["samples"])


def preparing_its_second_phase_once(prepare):
    def loop(state):
        state.model[2].bias.requires_grad = False
        for step in state.steps(STEPS):
            update(state)
            if step == 2:
                prepare(state)

    return loop


def needing_what_its_first_phase_has_left(state):
    for step in state.steps(STEPS):
        if step >= 3:
            state.noise = state.scale
        update(state)
        if step == 2:
            state.scale = 0.5


def validating_at_the_top(state):
    for _ in state.steps(STEPS):
        was_training = state.model.training
        state.model.eval()
        communicate()
        state.model.train(was_training)
        update(state)


def clearing_what_an_epoch_has_left(state):
    for _ in state.steps(EPOCHS):
        communicate()
        state.optimizer.zero_grad()
        for batch in range(3):
            state.model[2](torch.ones(4) * batch).backward()
            if batch == 1:
                communicate()
                state.optimizer.step()
        state.schedule.step()


def leaving_gradients_unused(state):
    last = torch.optim.SGD(state.model[2].parameters(), 0.1)
    for _ in state.steps(STEPS):
        gradients(state)
        last.step()
        last.zero_grad(set_to_none=True)
        communicate()


def with_two_updates(state):
    for _ in state.steps(STEPS):
        update(state, 0)
        update(state, 1)


def counting_early(state):
    for _ in state.steps(STEPS):
        state.seen["samples"] += state.dice.randrange(100)
        change_early(state)
        update(state, state.seen["samples"])


def ending_epochs_in_a_generator(state):
    def batches():
        for step in state.steps(STEPS):
            yield step % BATCHES
            if step % BATCHES:
                state.schedule.step()
                communicate()

    for batch in batches():
        update(state, batch)


def noting_the_time(state):
    state.began = time.perf_counter()
    for _ in state.steps(STEPS):
        state.began = time.perf_counter()
        change_early(state)
        update(state)


def adding_a_group(state):
    for step in state.steps(STEPS):
        if step == 3:
            state.optimizer.add_param_group({"params": nn.Parameter(torch.ones(1))})
        update(state)


def without_gradients(state):
    for _ in state.steps(STEPS):
        change_early(state)


def outcome(loop, failures=(), is_replaced=False):
    """`failures` are the numbers of the communications that fail. Also returns how many there were."""
    global communicate
    numbers, state = itertools.count(), None

    def communicate():
        assert sys.gettrace() is None and sys.getprofile() is None
        if next(numbers) in failures:
            raise Failure

    with solo.checkpoints() as pair:
        while True:
            if state is None or is_replaced:
                process = solo.Process(state := fresh_state())
            with contextlib.suppress(Failure):
                process.call(loop, pair)
                break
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
        self.expect_exact(over_steps, over_epochs, counting_early, without_gradients)

    def test_what_surrounds_the_loop_happens_once(self):
        self.expect_exact(changing_before_and_after, breaking_out)

    def test_a_position_may_be_noted_anywhere(self):
        self.expect_exact(noting_its_position, noting_the_random_state, with_a_flag)

    def test_a_step_need_not_be_repeatable(self):
        self.expect_exact(noting_the_time)

    def test_the_mode_of_a_validation_is_not_kept(self):
        self.expect_exact(validating_at_the_top)


class Gradients(Trials):
    def test_updates_within_a_step_are_taken_back(self):
        self.expect_exact(in_two_phases, with_two_updates, adding_a_group)

    def test_gradients_since_the_commit_are_dropped(self):
        self.expect_exact(accumulating(every=3), clearing_what_an_epoch_has_left)

    def test_gradients_before_the_commit_are_kept(self):
        self.expect_exact(accumulating(every=1), leaving_gradients_unused)


class Phases(Trials):
    def test_the_first_round_of_a_second_phase_is_taken_back(self):
        self.expect_exact(counting_in_a_second_phase)

    def test_what_comes_once_between_two_phases_happens_once(self):
        for prepare in lambda state: state.schedule.step(), lambda state: state.model.requires_grad_():
            self.expect_exact(preparing_its_second_phase_once(prepare))
        self.expect_exact(needing_what_its_first_phase_has_left, ending_epochs_in_a_generator)


gc.freeze()  # Each of these thousands of loops looks through all other objects.
unittest.main()
