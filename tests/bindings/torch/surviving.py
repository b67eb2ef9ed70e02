"""Ranks are killed in the middle of steps. With replacements the weights must be those of a run in one piece."""

import os
import signal
import sys

import torch
import torch.distributed as dist
from torch import nn

import sennit.torch

STEPS = 12
shrinks = "shrink" in sys.argv
first_rank, is_replacement = int(os.environ["RANK"]), os.environ["SENNIT_JOB_RESTARTS"] != "0"
torch.set_num_threads(1)


def fresh_state(seed):
    torch.manual_seed(seed)
    model = nn.Sequential(nn.Linear(8, 300), nn.Tanh(), nn.Linear(300, 300), nn.Tanh(), nn.Linear(300, 1))
    return sennit.torch.State(model=model, optimizer=torch.optim.Adam(model.parameters()), sizes=[])


def run_steps(state, fatal_step=None):
    def die(_):
        if state.step == fatal_step:
            os.kill(os.getpid(), signal.SIGKILL)

    state.model[0].weight.register_hook(die)  # The last layers' gradients are on their way by then.
    ddp = nn.parallel.DistributedDataParallel(state.model, process_group=dist.new_group(), bucket_cap_mb=0.1)
    for _ in state.steps(STEPS):
        inputs = torch.randn(4, 8, generator=torch.Generator().manual_seed(100 * state.step + dist.get_rank()))
        state.optimizer.zero_grad()
        (ddp(inputs) - 1).square().mean().backward()
        state.optimizer.step()
        state.sizes.append(dist.get_world_size())
    return torch.cat([parameter.detach().flatten() for parameter in state.model.parameters()])


def train(state):
    weights = run_steps(state, None if is_replacement else {0: 4, 2: None if shrinks else 8}.get(first_rank))
    if shrinks:
        assert state.sizes == [3] * 4 + [2] * 8 or state.sizes == [3] * 3 + [2] * 9, state.sizes
        dist.broadcast(expected := weights.clone(), 0)
    else:
        assert state.sizes == [3] * STEPS
        expected = run_steps(fresh_state(0))
    assert torch.equal(weights, expected)
    return f"ok {dist.get_rank()} of {dist.get_world_size()}\n"


seed = 99 if is_replacement else first_rank
sys.stdout.write(sennit.torch.survive(train, fresh_state(seed), wait_for_replacements=0 if shrinks else None))
