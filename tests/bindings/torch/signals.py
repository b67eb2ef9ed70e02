"""A signal's handler raises at any moment of a training step, or of a loop of collectives. Its exception must come
out."""

import random
import signal
import sys
import time

import torch
import torch.distributed as dist

import sennit.torch  # noqa: F401


class Stop(BaseException):
    pass


def stop(*_):
    raise Stop


def steps_with(group, trial):
    if trial % 3 == 0:
        return lambda: dist.all_reduce(torch.ones(1), group=group)
    layers = torch.nn.Sequential(*(torch.nn.Linear(32, 32) for _ in range(4)))
    model = torch.nn.parallel.DistributedDataParallel(
        layers, process_group=group, bucket_cap_mb=0.004, find_unused_parameters=trial % 3 == 1
    )
    return lambda: model(torch.ones(32)).sum().backward()


class Nesting(torch.autograd.Function):
    """Had a `backward` within another replaced the handlers again, a signal could keep it from putting them back."""

    @staticmethod
    def forward(context, values):
        return values.clone()

    @staticmethod
    def backward(context, gradient):
        (inner := torch.ones((), requires_grad=True)).register_hook(
            lambda _: handlers.append(signal.getsignal(signal.SIGALRM))
        )
        handlers.append(signal.getsignal(signal.SIGALRM))
        inner.backward()
        return gradient


@torch.jit.script
def gradient_of_squares(values):  # TorchScript must still know the function that the back end has wrapped.
    torch.autograd.backward([values.square().sum()])
    return values.grad


signal.signal(signal.SIGALRM, stop)
dist.init_process_group("sennit")
handlers = []
Nesting.apply(torch.ones((), requires_grad=True)).backward()
assert handlers[0] is handlers[1]
steps = [
    steps_with(dist.new_group(), trial) for trial in range(300)
]  # All are kept: Python ignores what a finalizer raises.
for trial, step in enumerate(steps):
    try:
        signal.setitimer(signal.ITIMER_REAL, random.uniform(0.001, 0.005))
        deadline = time.monotonic() + 20
        while time.monotonic() < deadline:
            step()
        sys.exit(f"the exception was lost in trial {trial}")
    except Stop:
        assert signal.getsignal(signal.SIGALRM) is stop
print("ok 0 of 1")
