"""Trains a small network with DistributedDataParallel, and goes on when ranks are killed. It needs PyTorch.

    sennit run -n 4 --restart 100 -- python3 training.py

Kill any of its processes while it runs. It ends with the same digest of its weights as a run that was left alone.
"""

import argparse
import hashlib
import os

import torch
import torch.distributed as dist
from torch import nn

import sennit.torch

FEATURES, CLASSES, BATCH = 16, 10, 32


def network(width):
    return nn.Sequential(
        nn.Linear(FEATURES, width), nn.ReLU(), nn.Linear(width, width), nn.ReLU(), nn.Linear(width, CLASSES)
    )


def initial_state(steps):
    """The labels come from a second network, with random weights."""
    torch.manual_seed(0)
    teacher, model = network(32).requires_grad_(False), network(128)
    for layer in teacher[::2]:
        nn.init.orthogonal_(layer.weight, gain=2)
    optimizer = torch.optim.Adam(model.parameters(), lr=2e-3)
    schedule = torch.optim.lr_scheduler.CosineAnnealingLR(optimizer, steps)
    return sennit.torch.State(teacher=teacher, model=model, optimizer=optimizer, schedule=schedule)


def batch_for(state):
    """It depends only on the step and the rank, so a step that is repeated after a failure sees the same data."""
    seed = state.step * dist.get_world_size() + dist.get_rank()
    inputs = torch.randn(BATCH, FEATURES, generator=torch.Generator().manual_seed(seed))
    return inputs, state.teacher(inputs).argmax(1)


def say(text):
    os.write(1, f"{text}\n".encode())


def train(state, steps, report_every):
    """It is called again after each failure."""
    ddp = nn.parallel.DistributedDataParallel(state.model)
    if dist.get_rank() == 0:
        say(f"training from step {state.saved.step} on {dist.get_world_size()} ranks")
    for step in state.steps(steps):
        inputs, labels = batch_for(state)
        state.optimizer.zero_grad()
        loss = nn.functional.cross_entropy(ddp(inputs), labels)
        loss.backward()
        state.optimizer.step()
        state.schedule.step()
        if dist.get_rank() == 0 and (step + 1) % report_every == 0:
            say(f"step {step + 1} loss {loss.item():.4f}")
    return hashlib.sha256(
        b"".join(weights.detach().numpy().tobytes() for weights in state.model.parameters())
    ).hexdigest()


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--steps", type=int, default=5000)
    parser.add_argument("--report-every", type=int, default=100)
    options = parser.parse_args()
    torch.set_num_threads(1)
    state = initial_state(options.steps)
    say(f"process {os.getpid()} has started")
    digest = sennit.torch.survive(lambda state: train(state, options.steps, options.report_every), state)
    say(f"weights {digest[:16]}")


if __name__ == "__main__":
    main()
