"""Goes on from a commit of a loop over a `DistributedSampler`, which counted the `batch` within its `epoch`."""

from __future__ import annotations

from typing import Any

import torch

from ._batches import Dealer

_UNKNOWN = """the state is at step {}, but has no `epoch` and `sample`, or `epoch` and `batch`, to say where that is \
in the data. Give `State` a `sample`, which is how many of the epoch's all ranks have used, or go on with \
`state.steps`"""

AFTER_LAST_BATCH = """this commit of an earlier release was made after an epoch's last batch, and before the code that \
ends the epoch. Give `state.batches` that code, as in `end_older_epoch=schedule.step`, or \
`end_older_epoch=lambda: None`"""

_SCHEDULER = getattr(torch.optim.lr_scheduler, "LRScheduler", torch.optim.lr_scheduler._LRScheduler)
_NO_POSITIONS = float, type(None), torch.nn.Module, torch.optim.Optimizer, _SCHEDULER


def sample_in(attributes: dict[str, Any], dealer: Dealer, ranks: int) -> int | None:
    """The position of a job of so many ranks, or `None` if it has used its epoch's last batch."""
    step, epoch, stride = attributes["step"], attributes.get("epoch"), dealer.batch_size * ranks
    if epoch is None:
        raise RuntimeError(_UNKNOWN.format(step))
    samples = len(dealer.order(epoch, dealer.plan_for(epoch)))
    rounds = samples // stride if dealer.drop_last else -(-samples // stride)
    if "batch" in attributes:
        # Every rank needs a sample. The sampler also repeated some for that.
        return min(batch * stride, samples - dealer.ranks) if (batch := int(attributes["batch"])) < rounds else None
    others = (each for name, each in attributes.items() if name not in ("step", "epoch", "lost_ranks"))
    is_between_epochs = step == epoch * rounds if step else all(isinstance(each, _NO_POSITIONS) for each in others)
    if not is_between_epochs:
        raise RuntimeError(_UNKNOWN.format(step))
    return 0
