"""one_rank.py mesh|gather: a job of one rank, without a launcher."""

import sys

import torch
import torch.distributed as dist
from torch.distributed.device_mesh import init_device_mesh

import sennit.torch  # noqa: F401

dist.init_process_group("sennit", store=dist.HashStore(), rank=0, world_size=1)
if sys.argv[1] == "mesh":
    assert init_device_mesh("cpu", (1,)).get_group().group_name
    dist.destroy_process_group(dist.new_group([0]))
else:
    dist.all_gather_into_tensor(gathered := torch.zeros(4), torch.ones(4))
    assert gathered.tolist() == [1] * 4
