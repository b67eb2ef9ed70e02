"""overlapping_calls.py BACKEND CASE: one call must go on while another is waited for."""

import os
import sys

import torch
import torch.distributed as dist

import sennit.torch  # noqa: F401

backend, case = sys.argv[1:]
dist.init_process_group(backend)
second_group = dist.new_group() if case == "two_groups" else None
if dist.get_rank() == 1:
    dist.recv(torch.ones(1), 0)
if case in ("dense", "sparse"):
    tensor = torch.eye(3).to_sparse() if case == "sparse" else torch.eye(3)
    pending = dist.all_reduce(tensor, async_op=True)
else:
    first = dist.all_reduce(tensor := torch.ones(1), async_op=True).get_future()
    second = dist.all_reduce(2 * torch.ones(1), group=second_group, async_op=True).get_future()
    pending = first.then(lambda _: tensor.add_(second.wait()[0]))
if dist.get_rank() == 0:
    dist.send(torch.ones(1), 1)
pending.wait()
os.write(1, f"result {tensor.to_dense().sum().item()}\n".encode())
dist.barrier()
