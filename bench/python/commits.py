"""What a commit adds to a step of training with Adam. Steps with and without one alternate.

sennit run -n 2 -- python3 bench/python/commits.py LAYERS WIDTH BATCH [--unlike] [--no-wait]
"""

import argparse
import statistics
import time

import torch
import torch.distributed as dist

import sennit.torch

parser = argparse.ArgumentParser(description=__doc__)
for name in "layers", "width", "batch":
    parser.add_argument(name, type=int)
parser.add_argument("--unlike", action="store_true", help="each rank trains a model of its own, so all must be sent")
parser.add_argument("--no-wait", action="store_true", help="the copies travel during the step")
options = parser.parse_args()
torch.set_num_threads(1)
model = torch.nn.Sequential(*(torch.nn.Linear(options.width, options.width) for _ in range(options.layers)))
optimizer = torch.optim.Adam(model.parameters())


def train(state: sennit.torch.State) -> None:
    torch.manual_seed(dist.get_rank())
    wrapped = model if options.unlike else torch.nn.parallel.DistributedDataParallel(model)
    times: dict[str, list[float]] = {"no commit": [], "commit": []}
    start = 0.0
    for step in state.steps(64, every=2, wait=not options.no_wait):
        wrapped(torch.randn(options.batch, options.width)).square().mean().backward()
        optimizer.step()
        optimizer.zero_grad(set_to_none=True)
        dist.barrier()
        if step >= 4:
            times["no commit" if step % 2 else "commit"].append(1e3 * (time.perf_counter() - start))
        start = time.perf_counter()
    medians = {name: statistics.median(each) for name, each in times.items()}
    if dist.get_rank() == 0:
        print("; ".join(f"{name} {ms:.1f} ms ({ms / medians['no commit'] - 1:+.0%})" for name, ms in medians.items()))


sennit.torch.survive(train, sennit.torch.State(model=model, optimizer=optimizer))
