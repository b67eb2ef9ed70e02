"""Trains for three epochs of two steps, in the loop that argv[1] names. The ranks from argv[3] on are killed in step 4, one for
each attempt at it. Each leaves a file in the folder argv[2]."""
import hashlib, itertools, os, random, sys, time
from pathlib import Path
import torch
import torch.distributed as dist
from torch import nn
import sennit.torch

kind, marks, victims = sys.argv[1], Path(sys.argv[2]), list(map(int, sys.argv[3:]))
torch.manual_seed(0)
model = nn.Linear(8, 1)
optimizer = torch.optim.SGD(model.parameters(), 0.05, momentum=0.9)
schedule = torch.optim.lr_scheduler.ExponentialLR(optimizer, 0.5)


class Noise:
    def __init__(self, dice):
        self.dice = dice


def meet_failure(state):
    attempt = len(list(marks.iterdir()))
    dist.barrier()  # The failure must not reach the other rank earlier.
    if state.step == 4 and victims[attempt:attempt + 1] == [dist.get_rank()]:
        (marks / str(attempt)).touch()
        os.kill(os.getpid(), 9)
    dist.barrier()


def forward(ddp, seed):
    return (ddp(torch.randn(16, 8, generator=torch.Generator().manual_seed(seed * 2 + dist.get_rank()))) - 1).square().mean()


def finish(state, loss):
    optimizer.zero_grad()
    meet_failure(state)
    loss.backward()
    optimizer.step()
    state.step += 1


def exhausted_loader(state, ddp):
    loader = iter(range(state.step % 2, 2))
    while state.step < 6:
        try:
            batch = next(loader)
        except StopIteration:
            schedule.step()
            batch = next(loader := iter(range(2)))
        finish(state, forward(ddp, batch))


def generator(state, ddp):
    def batches():
        while True:
            yield from range(state.step % 2, 2)
            schedule.step()

    for batch in itertools.islice(batches(), 6 - state.step):
        finish(state, forward(ddp, batch))


def later_epochs(state, ddp):
    for epoch in range(first := state.step // 2, 3):
        if epoch > first:
            schedule.step()
        for batch in range(state.step % 2, 2):
            finish(state, forward(ddp, batch))


def float_position(state, ddp):
    for batch in range(round(state.epoch * 2), 6):
        state.epoch = batch / 2
        finish(state, forward(ddp, batch))


def shared_object(state, ddp):
    while state.step < 6:
        finish(state, forward(ddp, state.step))
        optimizer.param_groups[0]["lr"] = (state.dice.random() + state.noise.dice.random()) / 20


def second_loop(state, ddp):
    while state.step < 4:
        finish(state, forward(ddp, state.step))
    while state.step < 6:
        schedule.step()
        finish(state, forward(ddp, state.step))


def debugged(state, ddp):
    sys.settrace(lambda *_: None)
    while state.step < 6:
        optimizer.param_groups[0]["lr"] *= 0.9
        finish(state, forward(ddp, state.step))


def failure_before_second_loops_forward(state, ddp):
    while state.step < 4:
        finish(state, forward(ddp, state.step))
    while state.step < 6:
        schedule.step()
        meet_failure(state)
        finish(state, forward(ddp, state.step))


def count_and_note(state, ddp):
    for batch in range(round(state.epoch * 2), 6):
        state.epoch = batch / 2
        schedule.step()
        finish(state, forward(ddp, batch))


def late_position(state, ddp):
    for batch in range(state.batch, 6):
        loss = forward(ddp, batch)
        state.batch = batch
        finish(state, loss)


def leftover_batch(state, ddp):
    for epoch in range(state.step // 2, 3):
        optimizer.zero_grad()
        for batch in range(state.step % 2 * 2, 5):
            forward(ddp, epoch * 5 + batch).backward()
            if batch % 2:
                optimizer.step()
                optimizer.zero_grad()
                state.step += 1
        schedule.step()
        meet_failure(state)


def second_loss_at_the_start(state, ddp):
    if state.step == 4:
        meet_failure(state)
    generator(state, ddp)


def new_schedule(state, ddp):
    while state.step < 6:
        if state.step == 4:
            state.decay = torch.optim.lr_scheduler.ConstantLR(optimizer, 0.5)
        finish(state, forward(ddp, state.step))


def count_beside_function(state, ddp):
    while state.step < 6:
        if state.step == 1:
            state.functions = [lambda: None]
        state.batch += 1
        finish(state, forward(ddp, state.batch))


def local_steps(state, _):
    def batches():
        while True:
            yield from range(state.step % 2, 2)
            schedule.step()

    for batch in itertools.islice(batches(), 6 - state.step):
        if state.step == 4 and not any(marks.iterdir()):
            meet_failure(state)
        elif state.step == 4 and victims[len(list(marks.iterdir())):] == [dist.get_rank()]:
            time.sleep(1)  # The other rank goes ahead.
            (marks / "1").touch()
            os.kill(os.getpid(), 9)
        optimizer.zero_grad()
        (model(torch.full((8,), batch + 0.5)) - 1).square().sum().backward()
        optimizer.step()
        state.step += 1


def uneven_buffer(state, ddp):
    while state.step < 6:
        finish(state, forward(ddp, state.step))
        model.memory = torch.zeros(1)


def own_buffers(state, ddp):
    while state.step < 6:
        meet_failure(state)
        dist.all_reduce(mean := model.norm.running_mean.sum())
        optimizer.param_groups[0]["lr"] = mean.sigmoid().item() / 10
        finish(state, forward(ddp, state.step))


if kind == "own_buffers":
    model.norm = nn.BatchNorm1d(8)
    model.register_forward_pre_hook(lambda _, inputs: model.norm(*inputs))
if kind == "uneven_buffer":
    model.register_buffer("memory", torch.zeros(1))
    model.register_forward_hook(lambda *_: setattr(model, "memory", torch.ones(dist.get_rank() + 2)))
objects = {"dice": (dice := random.Random(0)), "noise": Noise(dice)} if kind == "shared_object" else {}
sennit.torch.survive(lambda state: globals()[kind](state, nn.parallel.DistributedDataParallel(model)),
                     sennit.torch.State(model=model, optimizer=optimizer, schedule=schedule, epoch=0.0, batch=0, **objects), allow_pickle=bool(objects))
if dist.get_rank() == 0:
    print("weights", hashlib.sha256(model.weight.detach().numpy().tobytes()).hexdigest()[:12])
