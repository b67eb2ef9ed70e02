"""One rank of `bench/run torch`: all-reduces and a step of DistributedDataParallel, over the back end that is named.

Rank 0 prints the mean microseconds of each, for the slowest rank. Every result is checked.
"""

import json
import sys
import time

import torch
import torch.distributed as dist
from torch import nn

import sennit.torch  # noqa: F401

backend, seconds = sys.argv[1], float(sys.argv[2])
torch.set_num_threads(1)
dist.init_process_group(backend)
rank, size = dist.get_rank(), dist.get_world_size()


def slowest(value):
    dist.all_reduce(tensor := torch.tensor(value, dtype=torch.float64), dist.ReduceOp.MAX)
    return tensor.item()


def mean_seconds(call, repeats):
    dist.barrier()
    began = time.perf_counter()
    for _ in range(repeats):
        call()
    return slowest(time.perf_counter() - began) / repeats


def microseconds(call):
    mean_seconds(call, 3)
    return 1e6 * mean_seconds(call, max(5, int(seconds / mean_seconds(call, 5))))


def all_reduce(size_bytes, dtype=torch.float32):
    """Sums of zeros cost what any others do, and never overflow. One more sum is then checked."""
    tensor = torch.zeros(size_bytes // torch.finfo(dtype).bits * 8, dtype=dtype)
    result = microseconds(lambda: dist.all_reduce(tensor))
    pattern = (torch.arange(len(tensor)) % 7).to(dtype)
    dist.all_reduce(tensor.add_(pattern + rank))
    assert torch.equal(tensor, pattern * size + sum(range(size)))
    return result


def training_steps(width, name):
    """A perceptron of seven layers, on 32 samples a rank."""
    torch.manual_seed(rank)
    model = nn.Sequential(
        *(layer for _ in range(6) for layer in (nn.Linear(width, width), nn.ReLU())), nn.Linear(width, 10)
    )
    optimizer, inputs, labels = (
        torch.optim.SGD(model.parameters(), lr=0.01),
        torch.randn(32, width),
        torch.randint(10, (32,)),
    )

    def step(module):
        optimizer.zero_grad()
        nn.functional.cross_entropy(module(inputs), labels).backward()
        optimizer.step()

    step(model)
    alone = 1e6 * mean_seconds(lambda: step(model), 5)
    ddp = nn.parallel.DistributedDataParallel(model)
    together = microseconds(lambda: step(ddp))
    checksum = sum(parameter.double().sum().item() for parameter in model.parameters())
    assert slowest(checksum) == checksum
    return {f"training step, {name}": together, f"the same alone, {name}": alone}


figures = {
    "all-reduce 4 KB": all_reduce(4 << 10),
    "all-reduce 1 MB": all_reduce(1 << 20),
    "all-reduce 25 MB": all_reduce(25 << 20),
    "all-reduce 25 MB of float16": all_reduce(25 << 20, torch.float16),
    **training_steps(256, "1.6 MB of weights"),
    **training_steps(1024, "25 MB of weights"),
}
if rank == 0:
    print(json.dumps(figures))
