"""An ordinary script under torch's variables. Rank 0 broadcasts its configuration."""

import datetime

import torch.distributed as dist

import sennit.torch  # noqa: F401

dist.init_process_group("sennit", timeout=datetime.timedelta(seconds=20))
configuration = ["the real configuration" if dist.get_rank() == 0 else None]
dist.broadcast_object_list(configuration, 0)
print(f"rank {dist.get_rank()} got {configuration[0]}", flush=True)
