"""Only rank 1 commits. Meanwhile the others wait for it in a `collective`, or have `returned`.

Or it alone has `more` collectives, `hurries` where all commit, or `sends` across a commit.
"""

import sys

import torch
import torch.distributed as dist

import sennit.torch


def train(state: sennit.torch.State) -> None:
    if sys.argv[1] == "sends" and dist.get_rank() == 1:
        dist.isend(torch.ones(1), 0)
    case, is_odd = sys.argv[1], dist.get_rank() == 1
    count = 1 if case == "returned" and not is_odd else 2
    every = 2 if case == "collective" and not is_odd else 1
    for step in state.steps(count, every=every, wait=not (case == "hurries" and is_odd)):
        if case == "collective" and step == 1:
            dist.all_reduce(torch.ones(1))
    if case == "more" and is_odd:
        dist.barrier()


sennit.torch.survive(train, sennit.torch.State())
