"""What `state.commit()` adds to a step of training with Adam. Runs with and without commits alternate.

sennit run -n 2 -- python3 bench/python/commits.py LAYERS WIDTH BATCH [--unlike]
"""

import argparse
import statistics
import time
from collections.abc import Callable

import torch
import torch.distributed as dist

import sennit.torch

parser = argparse.ArgumentParser(description=__doc__)
for name in "layers", "width", "batch":
    parser.add_argument(name, type=int)
parser.add_argument("--unlike", action="store_true", help="each rank trains a model of its own, so all must be sent")
parser.add_argument("--only-waiting", action="store_true", help="for a release whose commits always wait")
options = parser.parse_args()
torch.set_num_threads(1)
model = torch.nn.Sequential(*(torch.nn.Linear(options.width, options.width) for _ in range(options.layers)))
optimizer = torch.optim.Adam(model.parameters())


def train(state: sennit.torch.State) -> None:
    torch.manual_seed(dist.get_rank())
    wrapped = model if options.unlike else torch.nn.parallel.DistributedDataParallel(model)
    endings: dict[str, Callable[[], None]] = {"no commit": dist.barrier, "commit": state.commit}
    if not options.only_waiting:
        endings["wait=False"] = lambda: state.commit(wait=False)
    times: dict[str, list[float]] = {name: [] for name in endings}
    state.restore()
    for name in [*endings] * 5:
        for step in range(8):
            start = time.perf_counter()
            wrapped(torch.randn(options.batch, options.width)).square().mean().backward()
            optimizer.step()
            optimizer.zero_grad(set_to_none=True)
            endings[name]()
            if step >= 2:
                times[name].append(1e3 * (time.perf_counter() - start))
    medians = {name: statistics.median(each) for name, each in times.items()}
    if dist.get_rank() == 0:
        print("; ".join(f"{name} {ms:.1f} ms ({ms / medians['no commit'] - 1:+.0%})" for name, ms in medians.items()))


sennit.torch.survive(train, sennit.torch.State(model=model, optimizer=optimizer))
