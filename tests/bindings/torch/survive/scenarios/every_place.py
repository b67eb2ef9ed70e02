"""every_place.py FOLDER LOOP...: puts each of several statements at each place in these loops, and fails at every step.

A program is *correct* if a plain return to the last commit gives the weights of a run in one piece. It must then not be
refused, and must compute what it does without `survive`. Any other must be exact too, or be refused.
"""

import collections
import contextlib
import copy
import itertools
import random
import re
import runpy
import sys
import textwrap
import warnings
from pathlib import Path
from typing import Any

import numpy as np
import torch
from torch.utils.data import DataLoader

import sennit
from sennit.torch import State
from sennit.torch._commits import Commits
from sennit.torch._generators import global_generators, global_states
from sennit.torch._hooks import Hooks
from sennit.torch._inventory import Inventory
from sennit.torch._kinds import GENERATOR
from sennit.torch._wrappers import Wrappers

STEPS = 6  # In three epochs.

# Each `@` is a place.
LOOPS = {
    "while": """
        @
        while state.step < 6:
            @
            learn(state)
            @
            state.commit()
            @
    """,
    "for": """
        @
        for number in range(state.step, 6):
            @
            learn(state, np.random.permutation(5)[0])
            state.commit()
            log(number)
            @
    """,
    "from_variable": """
        first = state.step
        @
        log(first)
        for _ in range(first, 6):
            learn(state, np.random.permutation(5)[0])
            state.commit()
    """,
    "seldom": """
        state.commit()
        @
        while state.step < 6:
            learn(state)
            if state.step % 2 == 0:
                @
                state.commit()
                @
            @
    """,
    "commit_first": """
        while state.step < 6:
            @
            state.commit()
            @
            learn(state)
            @
    """,
    "two_loops": """
        while state.step < 2:
            learn(state)
            state.commit()
        @
        while state.step < 6:
            learn(state)
            state.commit()
    """,
    "between_epochs": """
        state.commit()
        for epoch in range(state.epoch, 3):
            @
            for batch in DataLoader(range(2), shuffle=True):
                learn(state, batch)
            @
            state.epoch = epoch + 1
            state.commit()
            @
    """,
    "within_epochs": """
        loader = DataLoader(range(2), generator=torch.Generator())
        while state.epoch < 3:
            @
            for batch in islice(loader, state.batch, None):
                learn(state, batch)
                state.commit()
                @
            @
            state.epoch, state.batch = state.epoch + 1, 0
    """,
    "plain_loader": """
        state.commit()
        for epoch in range(state.epoch, 3):
            if state.batch == 0:
                log(epoch)
                @
            for number, batch in enumerate(DataLoader(range(2))):
                if number < state.batch:
                    continue
                learn(state, batch)
                state.commit()
            @
            state.epoch, state.batch = epoch + 1, 0
            state.commit()
            @
    """,
    "dropping": """
        while state.epoch < 3:
            for number in range(2):
                @
                if number < state.batch:
                    continue
                learn(state, number)
                state.commit()
            state.commit()
            @
            state.epoch, state.batch = state.epoch + 1, 0
    """,
    "only_steps": """
        del_counters(state)
        for epoch in range(state.step // 2, 3):
            @
            for batch in range(state.step % 2, 2):
                learn(state, batch)
                state.commit()
            @
    """,
    "phases": """
        while state.step < 6:
            if state.step % 2 == 0:
                @
                learn(state)
                state.commit()
                @
            if state.step % 2 == 1:
                @
                learn(state)
                for callback in [log, State.commit]:
                    callback(state)
    """,
}

VALIDATIONS = "validate()", "if state.step > 0: validate()"
STATEMENTS = (
    *VALIDATIONS,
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
    state.model(torch.randn(2) + random.random() + np.random.rand() + batch).tanh().backward()
    if state.step in failing:
        failing.remove(state.step)
        raise Failure
    state.optimizer.step()
    state.step += 1
    if hasattr(state, "batch"):
        state.batch += 1


def del_counters(state: State) -> None:
    for name in "epoch", "batch":
        vars(state).pop(name, None)


def log(*_: Any) -> None:
    pass


def validate(shuffle: bool = False) -> None:
    for batch in DataLoader(range(2), shuffle=shuffle):
        log(batch)


def sample() -> None:
    log(torch.randn(1))


def sample_aside() -> None:
    with torch.random.fork_rng(devices=[]):
        torch.manual_seed(0)
        sample()


def decay(state: State) -> None:
    state.model.weight.data.mul_(0.9)


def first_state() -> State:
    for seed in torch.default_generator.manual_seed, random.seed, np.random.seed:
        seed(0)
    optimizer = torch.optim.SGD((model := torch.nn.Linear(2, 1, bias=False)).parameters(), 0.1)
    schedule = torch.optim.lr_scheduler.ExponentialLR(optimizer, 0.9)
    return State(model=model, optimizer=optimizer, schedule=schedule, epoch=0, batch=0)


class PlainCommits:
    """Knows nothing of the way back."""

    def __init__(self, state: State) -> None:
        self._state, self.way_back, self.note_use, self.count_step = state, self, log, bool
        self.commit()

    def commit(self, _: bool = True) -> None:
        held = vars(self._state).items()
        self._saved = {name: each if type(each) is int else copy.deepcopy(each.state_dict()) for name, each in held}
        self._generators = global_states()

    def go_back(self) -> None:
        for name, each in self._saved.items():
            setattr(self._state, name, each) if type(each) is int else getattr(self._state, name).load_state_dict(each)
        for generator, each in zip(global_generators(), self._generators):
            GENERATOR.put(generator, each)


def run_plainly(train: Any, steps: Any = ()) -> Any:
    failing[:], state = steps, first_state()
    state._commits = PlainCommits(state)
    while True:
        with contextlib.suppress(Failure):
            train(state)
            return state.model.weight.tolist()
        state._commits.go_back()


def run(train: Any, steps: Any = ()) -> Any:
    """The weights, or `None` for a refusal. No call knows of an earlier one's try at a step, as in a replacement."""
    failing[:], state = steps, first_state()
    hooks = Hooks(inventory := Inventory(vars(state), False, global_generators()))
    with contextlib.closing(sennit.Checkpoint(job, copies=0)) as checkpoint:
        while True:
            commits = state._commits = Commits(checkpoint, inventory, Wrappers(), False, hooks=hooks)
            if not commits.go_back():
                commits.save()
            try:
                with contextlib.suppress(Failure), commits.watching():
                    train(state)
                    commits.vote(commits=False)
                    return state.model.weight.tolist()
            except RuntimeError as error:
                if not re.search(r"\n    \S", str(error)):  # A refusal shows a line to write.
                    raise
                return None


def verdict_on(train: Any) -> str:
    expected, calm = run_plainly(train), run(train)
    failures = range(STEPS), [2], [3]  # Two wrongs may make a right.
    is_correct = all(run_plainly(train, steps) == expected for steps in failures)
    if calm is None:
        return "WRONGLY REFUSED" if is_correct else "refused"
    outcomes = [run(train, steps) for steps in failures]
    if any(each not in (calm, None) for each in outcomes):
        return "OTHER WEIGHTS"
    if None in outcomes:
        return "WRONGLY REFUSED AFTER A FAILURE" if is_correct else "refused after a failure"
    return "CHANGED" if is_correct and calm != expected else "exact"


def programs_of(loop: str) -> Any:
    parts = textwrap.indent(textwrap.dedent(LOOPS[loop]), "    ").split("@")
    for at, (number, statement) in itertools.product(range(1, len(parts)), enumerate(STATEMENTS)):
        file = Path(sys.argv[1], f"{loop}_{at}_{number}.py")
        file.write_text(f"def train(state):{'pass'.join(parts[:at])}{statement}{'pass'.join(parts[at:])}")
        yield at, statement, runpy.run_path(str(file), globals() | {"islice": itertools.islice})["train"]


hidden = [random.random]
failing: list[int] = []  # The steps that have yet to fail.
verdicts: collections.Counter[str] = collections.Counter()
warnings.simplefilter("ignore")
torch.set_num_threads(1)
with sennit.join(manual=sennit.ManualLaunch(0, 1)) as job:
    for loop in sys.argv[2:] or LOOPS:
        for at, statement, train in programs_of(loop):
            verdict = verdict_on(train)
            verdicts[verdict := verdict.upper() if statement in VALIDATIONS and verdict != "exact" else verdict] += 1
            if verdict not in ("exact", "refused"):
                print(f"{loop}, place {at}, `{statement}`: {verdict}")
print(dict(verdicts))
sys.exit(any(map(str.isupper, verdicts)))
