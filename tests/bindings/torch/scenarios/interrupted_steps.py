"""Ctrl-C comes at any moment of a hundred training loops. Prints how often its exception has kept its type."""

import random
import signal

import torch
import torch.distributed as dist
from torch import nn

import sennit.torch  # noqa: F401


def make_model() -> nn.Module:
    layers = nn.Sequential(*(nn.Linear(32, 32) for _ in range(4)))
    return nn.parallel.DistributedDataParallel(layers, process_group=dist.new_group(), bucket_cap_mb=0.004)


def keeps_its_type(model: nn.Module) -> bool:
    try:
        signal.setitimer(signal.ITIMER_REAL, random.uniform(0.002, 0.008))
        for _ in range(5000):
            model(torch.ones(32)).sum().backward()
    except (KeyboardInterrupt, RuntimeError) as error:
        return isinstance(error, KeyboardInterrupt)
    return False


signal.signal(signal.SIGALRM, signal.default_int_handler)
dist.init_process_group("sennit")
models = [make_model() for _ in range(100)]
print(sum(map(keeps_its_type, models)), "kept their type")
