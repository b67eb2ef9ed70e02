"""rank.py JOB INIT_METHOD RANK: an ordinary script, in which rank 0 broadcasts the name of its job.

With a method such as `wrapped-tcp://`, its store is of a kind that Sennit does not know.
"""

import datetime
import os
import sys
import time

import torch.distributed as dist
from forked import Wrapped

import sennit.torch

job, method, rank = sys.argv[1], sys.argv[2], int(sys.argv[3])
store, timeout = None, datetime.timedelta(seconds=40)
if method.startswith("wrapped-"):
    inner = next(dist.rendezvous(method.removeprefix("wrapped-"), rank, 2, timeout=timeout))[0]
    store, method = Wrapped(dist.PrefixStore("default_pg", inner)), None
if "IS_SLOW" in os.environ:  # The stranger has a second between a broadcast and what follows it.
    broadcast = sennit.Group.async_broadcast
    sennit.Group.async_broadcast = lambda *given: (request := broadcast(*given), request.wait(), time.sleep(1))[0]
dist.init_process_group("sennit", method, timeout, 2, rank, store)
heard = [job]
dist.broadcast_object_list(heard, 0)
print(f"rank {rank} of job {job} is in job {heard[0]}", flush=True)
