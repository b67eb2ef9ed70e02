"""Every call is waited for in every way, each on a thread of its own, while rank 2 is killed or revokes the epoch."""

import faulthandler
import itertools
import os
import re
import signal
import sys
import time
from concurrent.futures import ThreadPoolExecutor
from datetime import timedelta

import torch
import torch.distributed as dist

import sennit.torch

faulthandler.dump_traceback_later(120, exit=True)
dies = sys.argv[1] == "death"
torch.set_num_threads(1)


def poll(work):
    while not work.is_completed():
        time.sleep(0.01)
    assert not work.is_success()
    raise work.exception()


def wait_in_slices(work):
    while True:
        try:
            return work.wait(timedelta(milliseconds=20))
        except sennit.TimedOut:
            pass


def poll_future(work):
    future = work.get_future()
    while not future.done():
        time.sleep(0.01)
    future.value()


WAYS = {
    "wait": lambda work: work.wait(),
    "result": lambda work: work.result(),
    "slices": wait_in_slices,
    "poll": poll,
    "future": lambda work: work.get_future().wait(),
    "polled future": poll_future,
    "callback": lambda work: work.get_future().then(lambda future: future.value()).wait(),
}
CALLS = {
    "all_reduce": lambda: dist.all_reduce(torch.ones(1), async_op=True),
    "barrier": lambda: dist.barrier(async_op=True),
    "send": lambda: dist.isend(torch.ones(1), 2, tag=1),
    "recv": lambda: dist.irecv(torch.ones(1), 2, tag=1),
    "recv from any": lambda: dist.irecv(torch.ones(1), tag=1),
}


def wait_in_every_way():
    apart = [dist.new_group() for _ in range(2)]
    model = torch.nn.parallel.DistributedDataParallel(torch.nn.Linear(1, 1), process_group=apart[0])
    if dist.get_rank() == 2:
        for other in 0, 1:
            dist.recv(torch.ones(1), other)
        return os.kill(os.getpid(), signal.SIGKILL) if dies else sennit.torch._joining._current.revoke()
    with ThreadPoolExecutor(64) as threads:
        waits = {(call, way): threads.submit(WAYS[way], CALLS[call]()) for call, way in itertools.product(CALLS, WAYS)}
        waits["backward"] = threads.submit(model(torch.ones(1)).backward)
        waits["monitored_barrier"] = threads.submit(dist.monitored_barrier, apart[1])
        if torch.__version__.startswith("1."):
            waits["new_group"] = threads.submit(dist.new_group, [0, 2])
        else:  # It waits for nobody.
            waits["a new group's first call"] = threads.submit(lambda: dist.barrier(dist.new_group()))
        threads.submit(dist.send, torch.ones(1), 2)
    for name, wait in waits.items():
        error = wait.exception()
        assert isinstance(error, RuntimeError) and re.search("(rank|peer) 2" if dies else "revoked", str(error)), (
            name,
            error,
        )


def train(_):
    if sennit.torch._joining._current.job.epoch == 0:
        wait_in_every_way()


if dies:
    dist.init_process_group("sennit", *sys.argv[2:], rank=int(os.environ["RANK"]), world_size=3)
    survivors = dist.new_group([0, 1])
    wait_in_every_way()
    dist.barrier(survivors)
else:
    sennit.torch.survive(train, sennit.torch.State())
sys.stdout.write(f"ok {dist.get_rank()} of {2 if dies else 3}\n")
