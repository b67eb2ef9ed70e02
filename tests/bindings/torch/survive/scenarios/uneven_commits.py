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
    state.commit()
    if sys.argv[1] == "hurries":
        state.commit(wait=dist.get_rank() != 1)
    elif dist.get_rank() == 1:
        dist.barrier() if sys.argv[1] == "more" else state.commit()
    if sys.argv[1] == "collective":
        dist.all_reduce(torch.ones(1))


sennit.torch.survive(train, sennit.torch.State())
