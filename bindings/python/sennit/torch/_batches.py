"""Deals a data set out to the ranks. The order and each sample's random numbers follow from one position for the whole
job, which is an epoch and a number of samples, and so depend neither on the job's size nor on where it has resumed."""

from __future__ import annotations

import dataclasses
import warnings
from collections.abc import Callable, Iterable, Iterator
from typing import Any, NamedTuple

import numpy as np
import torch
import torch.distributed as dist
from torch.utils.data import DataLoader, IterableDataset

from .. import _values
from ._generators import forked_globals, seed_globals

_STALE = """the data set reads something that changes amid the epoch, of which a worker would have only a copy. So \
`state.batches` loads the rest of the epoch without workers. To keep them, let it draw from the global generators, and \
change what it reads only when `batch.ends_epoch`"""


class Batch(NamedTuple):
    data: Any
    """This rank's samples, collated."""
    epoch: int
    begins_epoch: bool
    ends_epoch: bool


class Share(NamedTuple):
    """What one rank loads for one round. Places count the samples of the epoch's order."""

    epoch: int
    places: range
    indices: list[Any]


def _unchanged(batch: Any) -> Any:
    return batch


@dataclasses.dataclass
class Dealer:
    """To a `DataLoader` it is a data set whose keys are shares."""

    dataset: Any
    batch_size: int
    shuffle: bool | Callable[[int], Iterable[Any]]
    seed: int
    drop_last: bool
    collate: Callable[[list[Any]], Any]

    def __post_init__(self) -> None:
        if isinstance(self.dataset, IterableDataset) or not hasattr(self.dataset, "__getitem__"):
            raise TypeError(
                f"`state.batches` needs a data set with indices, which a {type(self.dataset).__name__} lacks. Give a "
                "stream `state_dict` and `load_state_dict`, put it into `State`, and read it under `state.steps`"
            )
        if self.batch_size < 1:
            raise ValueError(f"a batch cannot have {self.batch_size} samples")
        self.rank, self.ranks = (dist.get_rank(), dist.get_world_size()) if dist.is_initialized() else (0, 1)
        self._mark: Callable[[], Any] = tuple  # Stands for what the data set can read of the state.

    def __getitem__(self, share: Share) -> tuple[Any, bool]:
        """For a worker. It also tells whether its loading has changed nothing."""
        before = self._mark()
        return self._load(share), self._mark() == before

    def _load(self, share: Share) -> Any:
        with forked_globals():
            samples = []
            for place, index in zip(share.places, share.indices):
                seed_globals(self.seed, share.epoch, place)
                samples.append(self.dataset[index])
            return self.collate(samples)

    def plan_for(self, epoch: int) -> bytearray:
        """What decides an epoch's order as it begins: the indices from `shuffle`, or else the data set's length."""
        if not callable(self.shuffle):
            return _values.dumps(len(self.dataset))
        with forked_globals():
            seed_globals(self.seed, epoch)
            order = self.shuffle(epoch)
            order = order if type(order) in (torch.Tensor, np.ndarray, range) else list(order)
        try:
            return _values.dumps(order, to_plain=lambda each: each.numpy() if torch.is_tensor(each) else None)
        except TypeError:
            raise TypeError("commits hold an epoch's order, so the indices from `shuffle` must be plain data") from None

    def rest_of_epoch(
        self, epoch: int, first: int, plan: Any, options: dict[str, Any], keeper: Any
    ) -> Iterator[tuple[Batch, int, int]]:
        """Each batch comes with the place at which the next begins, and the number of samples from there on."""
        order = self.order(epoch, plan)
        count, stride = len(order), self.batch_size * self.ranks
        # Every rank needs a sample in every round, so fewer than that go with the round before.
        starts = range(first, count - (stride if self.drop_last else self.ranks) + 1, stride)
        if not starts and first and count - first >= self.ranks:
            starts = range(first, first + 1)  # The job has grown, and the epoch still needs its last round.
        if not starts:
            raise ValueError(f"epoch {epoch} has {count - first} samples left, too few for {self.ranks} ranks' batches")
        last_end = min(starts[-1] + stride, count) if self.drop_last else count

        def share_at(start: int) -> Share:
            places = range(start + self.rank, last_end if start == starts[-1] else start + stride, self.ranks)
            return Share(epoch, places, [order[place] for place in places])

        shares: Any = self
        readers = [self.dataset, self.collate] if options.get("num_workers") else []
        self._mark, has_new_values = keeper.watch(readers) if readers else (tuple, bool)
        sampler, first_mark = map(share_at, starts), self._mark()
        loader: Any = iter(
            DataLoader(shares, None, sampler=sampler, collate_fn=_unchanged, generator=torch.Generator(), **options)
        )
        for start in starts:
            if loader is not None:
                is_current = self._mark() == first_mark and not has_new_values()
                data, is_current = next(loader) if is_current else (None, False)
                if not is_current:
                    warnings.warn(_STALE, RuntimeWarning, stacklevel=4)
                    loader = None
            if loader is None:
                data = self._load(share_at(start))
            following = 0 if start == starts[-1] else start + stride
            yield Batch(data, epoch, start == 0, following == 0), following, count - following

    def order(self, epoch: int, plan: Any) -> Any:
        if not isinstance(planned := _values.loads(plan, from_plain=torch.from_numpy), int):
            return planned
        if not self.shuffle:
            return range(planned)
        # DistributedSampler has this order too.
        return torch.randperm(planned, generator=torch.Generator().manual_seed(self.seed + epoch)).tolist()
