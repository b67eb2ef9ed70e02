"""The loop keeps tables of its data sets, which are dataclasses with a hash. It has argv[1] of them. Rank 1 is killed once."""
import dataclasses, os, sys
import torch, torch.distributed as dist
import sennit.torch


@dataclasses.dataclass(unsafe_hash=True)
class Source:
    name: str


def train(state):
    while state.step < 6:
        if (state.step, dist.get_rank(), os.environ["SENNIT_JOB_RESTARTS"]) == (3, 1, "0"):
            os.kill(os.getpid(), 9)
        dist.all_reduce(torch.ones(1))
        for table in state.tables:
            table[source] = table.get(source, 0) + 1
        state.step += 1


source, state = Source("books"), sennit.torch.State(tables=[{} for _ in range(int(sys.argv[1]))])
sennit.torch.survive(train, state)
if dist.get_rank() == 0:
    print(state.step, "steps, counted as", *{table[source] for table in state.tables})
