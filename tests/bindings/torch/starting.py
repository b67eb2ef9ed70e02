"""Makes the default group so many times. Given an init_method too, it forks two ranks itself, which exit abruptly."""

import sys

import torch
import torch.distributed as dist

import sennit.torch  # noqa: F401


def run(*own_rank):
    for attempt in range(int(sys.argv[1])):
        options = dict(init_method=f"{sys.argv[2]}{attempt}", rank=own_rank[0], world_size=2) if own_rank else {}
        dist.init_process_group("sennit", **options)
        rank, size = dist.get_rank(), dist.get_world_size()
        dist.all_reduce(total := torch.ones(5000))
        assert (total == size).all()
        dist.destroy_process_group()
    sys.stdout.write(f"ok {rank} of {size}\n")


if len(sys.argv) > 2:
    torch.multiprocessing.start_processes(run, nprocs=2, start_method="fork")
else:
    run()
