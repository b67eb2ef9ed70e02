"""Ranks are killed amid the first `backward`, and just after a later one. The weights must have the bits of a run in
one piece."""

import os
import signal
import sys

import torch
import torch.distributed as dist
from torch import nn

import sennit.torch

loop = sys.argv[1]
fatal_step = {"1": 0, "2": 7}.get(os.environ["RANK"]) if os.environ["SENNIT_JOB_RESTARTS"] == "0" else None
heads, clears_last = 3 if "unused-heads" in loop else 1, "cleared-last" in loop or loop == "holder"
losses = []  # Each keeps its DistributedDataParallel's reducer alive.
torch.set_num_threads(1)


class Tasks(nn.Module):
    def __init__(self):
        super().__init__()
        self.trunk, self.heads = nn.Linear(8, 64), nn.ModuleList(nn.Linear(64, 1) for _ in range(heads))

    def forward(self, inputs, task):
        return self.heads[task](self.trunk(inputs).tanh())


class Trainer:
    def __init__(self):
        torch.manual_seed(0)
        self.model = Tasks()
        self.optimizer = torch.optim.SGD(self.model.parameters(), lr=0.05, momentum=0.9)

    def state_dict(self):
        return {name: part.state_dict() for name, part in vars(self).items()}

    def load_state_dict(self, saved):
        for name, part in vars(self).items():
            part.load_state_dict(saved[name])


def state_of(trainer):
    return sennit.torch.State(trainer=trainer) if loop == "holder" else sennit.torch.State(**vars(trainer))


def run_steps(trainer, state, fatal_step=None):
    def die():
        if state.step == fatal_step:
            os.kill(os.getpid(), signal.SIGKILL)

    trainer.model.trunk.weight.register_hook(lambda _: die() if fatal_step == 0 else None)
    ddp = nn.parallel.DistributedDataParallel(
        trainer.model, find_unused_parameters=heads > 1, gradient_as_bucket_view="bucket-views" in loop
    )
    for _ in state.steps(12):
        inputs = torch.randn(4, 8, generator=torch.Generator().manual_seed(10 * state.step + dist.get_rank()))
        if not clears_last:
            trainer.optimizer.zero_grad()
        losses.append((ddp(inputs, (state.step + dist.get_rank() // 2) % heads) - 1).square().mean())
        losses[-1].backward()
        die()
        dist.barrier()
        trainer.optimizer.step()
        if clears_last:
            trainer.optimizer.zero_grad(set_to_none=True)
    return nn.utils.parameters_to_vector(trainer.model.parameters())


def train(state):
    trainer = state.first.trainer if loop == "holder" else own
    assert torch.equal(run_steps(trainer, state, fatal_step), run_steps(fresh := Trainer(), state_of(fresh)))
    return f"ok {dist.get_rank()} of {dist.get_world_size()}\n"


own = Trainer()
sys.stdout.write(sennit.torch.survive(train, state_of(own)))
