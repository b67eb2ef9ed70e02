"""Reduces a row of the result of one of gloo's functional collectives. Such a tensor has no memory of its own."""

import torch
import torch.distributed as dist
import torch.distributed._functional_collectives as functional

import sennit.torch  # noqa: F401

dist.init_process_group("sennit")
sums = functional.all_reduce(torch.ones(2, 100), "sum", dist.new_group(backend="gloo"))
dist.all_reduce(row := sums[1])
assert row.tolist() == [4] * 100
dist.destroy_process_group()
