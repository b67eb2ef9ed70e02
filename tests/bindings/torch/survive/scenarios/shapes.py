"""Loops of many shapes over six steps. The case's first word names one, and the victims are killed in step 4."""

import dataclasses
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


def batches(state: State) -> Iterator[int]:
    """Each epoch ends within the generator."""
    for step in state.steps(6):
        if has("freeze") and step == 4:
            model[0].eval()
        if step in (2, 4) and not has("steady"):
            schedule.step()
        yield step % 2


def decay(state: State, ddp: nn.Module) -> None:
    for step in state.steps(6):
        if not has("late"):
            schedule.step()
        finish(state, forward(ddp, step))
        if has("late"):
            schedule.step()


def counting(state: State, ddp: nn.Module) -> None:
    for step in state.steps(6):
        (state.progress if has("beside_time") else vars(state))["began"] = time.time()
        if has("function") and step == 1:
            state.progress["report"] = lambda: None
        if has("functions") and step == 1:
            state.functions = [lambda: None]
        state.progress["batch"] += 1
        state.progress["noise"] *= 0.5
        finish(state, forward(ddp, state.progress["batch"]) * state.progress["noise"])


def exhausted_loader(state: State, ddp: nn.Module) -> None:
    for _ in state.steps(6):
        if not state.unread:
            schedule.step()
            state.unread = [1, 0]
        batch = state.unread.pop()
        finish(state, forward(ddp, batch))


def generator(state: State, ddp: nn.Module) -> None:
    for batch in batches(state):
        finish(state, forward(ddp, batch))


def later_epochs(state: State, ddp: nn.Module) -> None:
    for batch in state.batches(range(4), 1, epochs=3):
        if batch.epoch and batch.begins_epoch:
            schedule.step()
        finish(state, forward(ddp, batch.data.item()))


def float_position(state: State, ddp: nn.Module) -> None:
    for batch in state.steps(6):
        state.progress.update(epoch=batch / 2, began=time.time())
        if has("count"):
            schedule.step()
        finish(state, forward(ddp, batch))


def shared_object(state: State, ddp: nn.Module) -> None:
    for step in state.steps(6):
        finish(state, forward(ddp, step))
        optimizer.param_groups[0]["lr"] = (state.dice.random() + state.noise.dice.random()) / 20


def shared_key(state: State, ddp: nn.Module) -> object:
    source = Source("books")
    for step in state.steps(6):
        finish(state, forward(ddp, step))
        for table in state.tables:
            table[source] = table.get(source, 0) + 1
    return state.tables


def cycle(state: State, ddp: nn.Module) -> None:
    for step in state.steps(6):
        holder = optimizer.param_groups[0] if has("optimizer") else state.parts if has("beside") else state.progress
        if step == 1:
            holder["tree"] = tree = {"children": []}
            tree["children"].append({"parent": tree})
        assert step == 0 or holder["tree"]["children"][0]["parent"] is holder["tree"]
        finish(state, forward(ddp, step))


def second_loop(state: State, ddp: nn.Module) -> None:
    """What would be a second loop is a second phase."""
    for step in state.steps(6):
        if step >= 4:
            schedule.step()
            trial.meet_failure(has("early") and step == 4)
        finish(state, forward(ddp, step))


def two_phases(state: State) -> None:
    """Each has a wrapper of its own, which its first round makes."""
    state.began, ddp = time.time(), None
    for step in state.steps(6):
        trial.strike(has("early") and step == 4)
        ddp = ddp or DistributedDataParallel(model)
        if state.phase == 2:
            schedule.step()
        finish(state, forward(ddp, step))
        if step == 3:
            state.phase, ddp = 2, None
            optimizer.param_groups[0]["lr"] /= 2
            model[1].requires_grad_(not has("freeze"))
            trial.note_switch()


def late_position(state: State, ddp: nn.Module) -> None:
    for _ in state.steps(6):
        loss = forward(ddp, state.batch)
        state.batch += 1
        finish(state, loss)


def leftover_batch(state: State, ddp: nn.Module) -> object:
    for epoch in state.steps(3):
        trial.meet_failure(has("at_the_top") and epoch == 1)
        optimizer.zero_grad()
        for batch in range(5):
            forward(ddp, epoch * 5 + batch).backward()
            if batch % 2:
                optimizer.step()
                optimizer.zero_grad()
        schedule.step()
        trial.meet_failure(epoch == 1)
    return schedule.last_epoch


def new_schedule(state: State, ddp: nn.Module) -> None:
    for step in state.steps(6):
        if step == 4:
            state.decay = torch.optim.lr_scheduler.ConstantLR(optimizer, 0.5)
        finish(state, forward(ddp, step))


def local_steps(state: State, _: nn.Module) -> None:
    for batch in batches(state):
        if state.step == 4 and trial.kills() == 0:
            trial.meet_failure(True)
        elif state.step == 4 and trial.victims[trial.kills() :] == [dist.get_rank()]:
            time.sleep(1)  # The other rank goes ahead.
            trial.die()
        optimizer.zero_grad()
        (model(torch.full((8,), batch + 0.5)) - 1).square().sum().backward()
        optimizer.step()


def continuing(state: State, ddp: nn.Module) -> None:
    for _ in state.steps(12, every=1 if has("amid") else 2):
        loss = forward(ddp, state.batch)
        trial.meet_failure(state.batch == 9)
        loss.backward()
        state.batch += 1
        if state.batch % 2:
            continue
        optimizer.step()
        optimizer.zero_grad()


def uneven_buffer(state: State, ddp: nn.Module) -> None:
    for step in state.steps(6):
        finish(state, forward(ddp, step))
        model.memory = torch.zeros(1)


def own_buffers(state: State, ddp: nn.Module) -> None:
    for step in state.steps(6):
        trial.meet_failure(step == 4)
        dist.all_reduce(mean := model[0].running_mean.sum())
        optimizer.param_groups[0]["lr"] = mean.sigmoid().item() / 10
        finish(state, forward(ddp, step))


def drawing_first(state: State, ddp: nn.Module) -> None:
    """Its preparations change the state and the generator."""
    torch.manual_seed(dist.get_rank())
    ddp(torch.randn(4, 8)).sum().backward()
    state.restore()
    for _ in state.steps(6):
        finish(state, forward(ddp, int(torch.randint(1000, ()))))


def never_committing(state: State, ddp: nn.Module) -> None:
    if has("assigning"):
        for state.step in range(6):
            finish(state, forward(ddp, state.step))
    while state.step < 6:
        finish(state, forward(ddp, state.step))
        state.step += 1


def restoring_late(state: State, _: nn.Module) -> None:
    for _ in state.steps(1):
        state.restore()


def train(state: State) -> object:
    if has("debugged"):
        sys.settrace(lambda *_: None)
    if has("two_phases"):
        return two_phases(state)
    trial.meet_failure(has("lost_at_the_start") and state.saved.step == 4)
    ddp = DistributedDataParallel(model)
    if has("trial_forward"):
        model(torch.zeros(1, 8))
    if has("warm_up"):
        ddp(torch.zeros(4, 8)).sum().backward()
        optimizer.zero_grad()
    return globals()[trial.words[0]](state, ddp)


if has("uneven_buffer"):
    model.register_buffer("memory", torch.zeros(1))
    model.register_forward_hook(lambda *_: setattr(model, "memory", torch.ones(dist.get_rank() + 2)))
objects = {"dice": (dice := random.Random(0)), "noise": Noise(dice)} if has("shared_object") else {}
notes = {
    "unread": [1, 0],
    "batch": 0,
    "phase": 1,
    "tables": [{}, {}],
    "progress": {"batch": 0, "noise": 1.0, "epoch": 0.0},
}
trained = {"parts": {"model": model}, "model": model, "optimizer": optimizer, "schedule": schedule}
trial.run(train, {"allow_pickle": bool(objects)}, **trained, **notes, **objects)
