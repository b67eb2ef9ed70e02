"""Sennit as a back end of `torch.distributed`, for tensors on the CPU. docs/pytorch.md is the guide.

    import sennit.torch
    torch.distributed.init_process_group("sennit")

`survive` runs a training loop that goes on when ranks fail.
"""

from ._batches import Batch
from ._registration import register
from ._state import State
from ._survival import survive

__all__ = ["Batch", "State", "survive"]

register()
