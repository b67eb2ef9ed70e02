"""The import replaces none of torch's functions."""

import importlib

import torch
import torch.distributed as dist
from torch.distributed.rendezvous import _rendezvous_handlers

tables = vars(torch.autograd), vars(dist), vars(dist.distributed_c10d), _rendezvous_handlers
before = [dict(table) for table in tables]
importlib.import_module("sennit.torch")
changed = [name for old, new in zip(before, tables) for name in old if old[name] is not new[name]]
assert not changed, changed
