"""Loops of many shapes over six steps. The case's first word names one, and the victims are killed in step 4."""

import dataclasses
import itertools
import random
import sys
import time
from collections.abc import Iterator

import torch
import torch.distributed as dist
import trial
from torch import nn
from torch.nn.parallel import DistributedDataParallel
from trial import State, has


class Noise:
    def __init__(self, dice: random.Random):
        self.dice = dice


@dataclasses.dataclass(unsafe_hash=True)
class Source:
    name: str


model = nn.Sequential(nn.BatchNorm1d(8) if has("norm") else nn.Identity(), nn.Linear(8, 8), nn.Linear(8, 1))
optimizer = torch.optim.SGD(model.parameters(), 0.05, momentum=0.9)
schedule = torch.optim.lr_scheduler.ExponentialLR(optimizer, 0.5)


def forward(ddp: nn.Module, seed: int) -> torch.Tensor:
    return (ddp(trial.data(seed)) - 1).square().mean()


def finish(state: State, loss: torch.Tensor) -> None:
    optimizer.zero_grad()
    trial.meet_failure(state.step == 4)
    loss.backward()
    optimizer.step()
    state.step += 1


def steps(state: State, end: int = 6) -> Iterator[int]:
    while state.step < end:
        yield state.step
        state.commit()


def batches(state: State) -> Iterator[int]:
    """Each epoch ends within the generator."""

    def all_of_them() -> Iterator[int]:
        while True:
            yield from range(state.step % 2, 2)
            if has("freeze") and state.step == 4:
                model[0].eval()
            if not has("steady"):
                schedule.step()

    return itertools.islice(all_of_them(), 6 - state.step)


def decay(state: State, ddp: nn.Module) -> None:
    for step in steps(state):
        if not has("late"):
            schedule.step()
        finish(state, forward(ddp, step))
        if has("late"):
            schedule.step()


def counting(state: State, ddp: nn.Module) -> None:
    for step in steps(state):
        (state.progress if has("beside_time") else vars(state))["began"] = time.time()
        if has("function") and step == 1:
            state.progress["report"] = lambda: None
        if has("functions") and step == 1:
            state.functions = [lambda: None]
        state.progress["batch"] += 1
        state.progress["noise"] *= 0.5
        finish(state, forward(ddp, state.progress["batch"]) * state.progress["noise"])


def exhausted_loader(state: State, ddp: nn.Module) -> None:
    loader = iter(range(state.step % 2, 2))
    while state.step < 6:
        try:
            batch = next(loader)
        except StopIteration:
            schedule.step()
            batch = next(loader := iter(range(2)))
        state.commit()
        finish(state, forward(ddp, batch))


def generator(state: State, ddp: nn.Module) -> None:
    for batch in batches(state):
        state.commit()
        finish(state, forward(ddp, batch))


def later_epochs(state: State, ddp: nn.Module) -> None:
    for epoch in range(first := state.step // 2, 3):
        if epoch > first:
            schedule.step()
        for batch in range(state.step % 2, 2):
            state.commit()
            finish(state, forward(ddp, batch))


def float_position(state: State, ddp: nn.Module) -> None:
    for batch in range(round(state.progress["epoch"] * 2), 6):
        state.progress.update(epoch=batch / 2, began=time.time())
        state.commit()
        if has("count"):
            schedule.step()
        finish(state, forward(ddp, batch))


def shared_object(state: State, ddp: nn.Module) -> None:
    for step in steps(state):
        finish(state, forward(ddp, step))
        optimizer.param_groups[0]["lr"] = (state.dice.random() + state.noise.dice.random()) / 20


def shared_key(state: State, ddp: nn.Module) -> object:
    source = Source("books")
    for step in steps(state):
        finish(state, forward(ddp, step))
        for table in state.tables:
            table[source] = table.get(source, 0) + 1
    return state.tables


def cycle(state: State, ddp: nn.Module) -> None:
    for step in steps(state):
        holder = optimizer.param_groups[0] if has("optimizer") else state.parts if has("beside") else state.progress
        if step == 1:
            holder["tree"] = tree = {"children": []}
            tree["children"].append({"parent": tree})
        assert step == 0 or holder["tree"]["children"][0]["parent"] is holder["tree"]
        finish(state, forward(ddp, step))


def second_loop(state: State, ddp: nn.Module) -> None:
    for step in steps(state, 4):
        finish(state, forward(ddp, step))
    for step in steps(state):
        schedule.step()
        trial.meet_failure(has("early") and step == 4)
        finish(state, forward(ddp, step))


def two_phases(state: State, ddp: nn.Module) -> None:
    state.began = time.time()
    for step in steps(state, 4):
        finish(state, forward(ddp, step))
    if state.phase == 1:
        state.phase = 2
        optimizer.param_groups[0]["lr"] /= 2
        model[1].requires_grad_(not has("freeze"))
        trial.note_switch()
        state.commit()
        trial.strike(has("early"))


def late_position(state: State, ddp: nn.Module) -> None:
    for batch in range(state.batch, 6):
        loss = forward(ddp, batch)
        state.batch = batch + 1
        finish(state, loss)
        state.commit()


def leftover_batch(state: State, ddp: nn.Module) -> object:
    for epoch in range(state.step // 2, 3):
        trial.meet_failure(has("at_the_top") and epoch == 1)
        optimizer.zero_grad()
        for batch in range(5):
            forward(ddp, epoch * 5 + batch).backward()
            if batch % 2:
                optimizer.step()
                optimizer.zero_grad()
                state.step += 1
        schedule.step()
        trial.meet_failure(state.step == 4)
        state.commit()
    return schedule.last_epoch


def new_schedule(state: State, ddp: nn.Module) -> None:
    for step in steps(state):
        if step == 4:
            state.decay = torch.optim.lr_scheduler.ConstantLR(optimizer, 0.5)
        finish(state, forward(ddp, step))


def local_steps(state: State, _: nn.Module) -> None:
    for batch in batches(state):
        state.commit()
        if state.step == 4 and trial.kills() == 0:
            trial.meet_failure(True)
        elif state.step == 4 and trial.victims[trial.kills() :] == [dist.get_rank()]:
            time.sleep(1)  # The other rank goes ahead.
            trial.die()
        optimizer.zero_grad()
        (model(torch.full((8,), batch + 0.5)) - 1).square().sum().backward()
        optimizer.step()
        state.step += 1


def continuing(state: State, ddp: nn.Module) -> None:
    while state.step < 6:
        if has("amid") or state.batch % 2 == 0:
            state.commit()
        loss = forward(ddp, state.batch)
        trial.meet_failure(state.batch == 9)
        loss.backward()
        state.batch += 1
        if state.batch % 2:
            continue
        optimizer.step()
        state.step += 1
        optimizer.zero_grad()


def uneven_buffer(state: State, ddp: nn.Module) -> None:
    for step in steps(state):
        finish(state, forward(ddp, step))
        model.memory = torch.zeros(1)


def own_buffers(state: State, ddp: nn.Module) -> None:
    for step in steps(state):
        trial.meet_failure(step == 4)
        dist.all_reduce(mean := model[0].running_mean.sum())
        optimizer.param_groups[0]["lr"] = mean.sigmoid().item() / 10
        finish(state, forward(ddp, step))


def drawing_first(state: State, ddp: nn.Module) -> None:
    """Its preparations change the state and the generator."""
    torch.manual_seed(dist.get_rank())
    ddp(torch.randn(4, 8)).sum().backward()
    state.restore()
    for _ in steps(state):
        finish(state, forward(ddp, int(torch.randint(1000, ()))))


def never_committing(state: State, ddp: nn.Module) -> None:
    while state.step < 6:
        finish(state, forward(ddp, state.step))


def restoring_late(state: State, _: nn.Module) -> None:
    state.commit()
    state.restore()


def train(state: State) -> object:
    if has("debugged"):
        sys.settrace(lambda *_: None)
    if has("leftover_batch") and state.step == 0:
        state.commit()
    trial.meet_failure(has("lost_at_the_start") and state.step == 4)
    ddp = DistributedDataParallel(model)
    if has("trial_forward"):
        model(torch.zeros(1, 8))
    if has("warm_up"):
        ddp(torch.zeros(4, 8)).sum().backward()
        optimizer.zero_grad()
    result = globals()[trial.words[0]](state, ddp)
    if has("two_phases"):
        del ddp
        decay(state, DistributedDataParallel(model))
    return result


if has("uneven_buffer"):
    model.register_buffer("memory", torch.zeros(1))
    model.register_forward_hook(lambda *_: setattr(model, "memory", torch.ones(dist.get_rank() + 2)))
objects = {"dice": (dice := random.Random(0)), "noise": Noise(dice)} if has("shared_object") else {}
notes = {"batch": 0, "phase": 1, "tables": [{}, {}], "progress": {"batch": 0, "noise": 1.0, "epoch": 0.0}}
trained = {"parts": {"model": model}, "model": model, "optimizer": optimizer, "schedule": schedule}
trial.run(train, {"allow_pickle": bool(objects)}, **trained, **notes, **objects)
