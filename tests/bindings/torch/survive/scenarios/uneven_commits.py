"""Only rank 1 commits. Meanwhile the others wait for it in a `collective`, or have `returned`."""

import sys

import torch
import torch.distributed as dist

import sennit.torch


def train(state: sennit.torch.State) -> None:
    state.commit()
    if dist.get_rank() == 1:
        state.commit()
    if sys.argv[1] == "collective":
        dist.all_reduce(torch.ones(1))


sennit.torch.survive(train, sennit.torch.State())
