"""every_place.py FOLDER LOOP...: puts each of several statements at each place in these loops, and fails at every step.

Each program must compute what it does without `survive`, with failures and without.
"""

import contextlib
import gc
import itertools
import random
import runpy
import sys
import textwrap
import warnings
from pathlib import Path
from typing import Any

import numpy as np
import solo
import torch
from torch.utils.data import DataLoader

from sennit.torch import State

STEPS = 6  # In three epochs.

# Each `@` is a place.
LOOPS = {
    "steps": """
        @
        for step in state.steps(6):
            @
            learn(state, np.random.permutation(5)[0])
            @
        @
    """,
    "seldom": """
        @
        for step in state.steps(6, every=2):
            learn(state)
            if step % 2:
                @
            @
    """,
    "phases": """
        @
        state.restore()
        @
        for step in state.steps():
            if step == 2:
                @
            learn(state)
            if step == 5:
                @
                break
    """,
    "between_epochs": """
        for epoch in state.steps(3):
            @
            for batch in DataLoader(range(2), shuffle=True):
                learn(state, batch)
                @
            @
    """,
    "within_epochs": """
        @
        for batch in state.batches(range(2), 1, epochs=3):
            if batch.begins_epoch:
                @
            learn(state, batch.data)
            @
            if batch.ends_epoch:
                @
    """,
}

STATEMENTS = (
    "validate()",
    "if state.step > 0: validate()",
    "state.scale *= 0.9",
    "state.optimizer.state.clear()",
    "pass",
    "if state.step % 2 == 0: validate()",
    "validate(shuffle=True)",
    "log(torch.rand(1))",
    "if state.step > 0: sample()",
    "random.shuffle([1, 2, 3])",
    "log(np.random.rand())",
    "torch.manual_seed(7)",
    "sample_aside()",
    "torch.utils.data.random_split(range(2), [1, 1])",
    "hidden[0]()",
    "state.schedule.step()",
    "decay(state)",
)


class Failure(Exception):
    pass


def learn(state: State, batch: Any = 0) -> None:
    state.optimizer.zero_grad()
    state.model(torch.randn(2) + random.random() + np.random.rand() + batch).tanh().mul(state.scale).backward()
    fail_if_due(state)
    state.optimizer.step()
    state.updates += 1


def fail_if_due(state: State) -> None:
    if state.updates in failing:
        failing.remove(state.updates)
        raise Failure


def log(*_: Any) -> None:
    pass


def validate(shuffle: bool = False) -> None:
    for batch in DataLoader(range(2), shuffle=shuffle):
        log(batch)


def sample() -> None:
    log(torch.randn(1))


def aside(draw: Any) -> None:
    with torch.random.fork_rng(devices=[]):
        draw()


def sample_aside() -> None:
    with torch.random.fork_rng(devices=[]):
        torch.manual_seed(0)
        sample()


def decay(state: State) -> None:
    state.model.weight.data.mul_(0.9)


def first_state() -> State:
    for seed in torch.default_generator.manual_seed, random.seed, np.random.seed:
        seed(0)
    optimizer = torch.optim.SGD((model := torch.nn.Linear(2, 1, bias=False)).parameters(), 0.1, momentum=0.5)
    schedule = torch.optim.lr_scheduler.ExponentialLR(optimizer, 0.9)
    return State(model=model, optimizer=optimizer, schedule=schedule, updates=0, scale=1.0)


def run(train: Any, steps: Any = ()) -> Any:
    failing[:], state = steps, first_state()
    process = solo.Process(state)
    with solo.checkpoints() as pair:
        while True:
            with contextlib.suppress(Failure):
                process.call(lambda state: (train(state), fail_if_due(state)), pair)
                return state.model.weight.tolist()


def is_exact(train: Any) -> bool:
    train(plain := first_state())
    failures = (), range(STEPS + 1), [2], [3]  # Two wrongs may make a right.
    return all(run(train, steps) == plain.model.weight.tolist() and not failing for steps in failures)


def programs_of(loop: str) -> Any:
    parts = textwrap.indent(textwrap.dedent(LOOPS[loop]), "    ").split("@")
    for at, (number, statement) in itertools.product(range(1, len(parts)), enumerate(STATEMENTS)):
        file = Path(sys.argv[1], f"{loop}_{at}_{number}.py")
        if "for " not in "".join(parts[:at]):  # Before the loop.
            statement = statement.replace("state.step", "state.saved.step").replace("state.scale", "state.first.scale")
            statement = statement.replace("state.optimizer", "state.first.optimizer")
            statement = statement.replace("== 0: validate()", "== 0: aside(validate)")  # It follows `state.saved`.
        file.write_text(f"def train(state):{'pass'.join(parts[:at])}{statement}{'pass'.join(parts[at:])}")
        yield at, statement, runpy.run_path(str(file), globals())["train"]


hidden = [random.random]
failing: list[int] = []  # The steps that have yet to fail.
first_state()  # The first optimizer imports much of torch.
gc.freeze()  # Each of these thousands of loops looks through all other objects.
warnings.simplefilter("ignore")
torch.set_num_threads(1)
programs = ((loop, *each) for loop in sys.argv[2:] or LOOPS for each in programs_of(loop))
wrong = [f"{loop}, place {at}, `{statement}`" for loop, at, statement, train in programs if not is_exact(train)]
sys.exit("\n".join(wrong) or 0)
