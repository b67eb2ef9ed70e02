"""The sum of sparse tensors. Every rank gathers all entries, and adds them up in the ranks' order."""

from __future__ import annotations

import contextlib
import threading
import time
import zlib
from typing import Any

import numpy as np
import torch

from .._collective import CollectiveRequest
from ..errors import Error, error_for
from ._channel import Channel
from ._extension import TORCH_RELEASE
from ._operation import Collective
from ._tensors import Flat

_CHECK_INDICES: dict[str, Any] = {"check_invariants": True} if TORCH_RELEASE >= (2, 0) else {}


class SparseSum(Collective):
    """The ranks first tell each other how many entries they have. Whichever thread sees that end starts the gathers.
    By then the program may have started other collectives, so the gathers have a group of their own."""

    def __init__(self, channel: Channel, tensor: torch.Tensor):
        own = tensor.detach().coalesce()
        self._own = [Flat([part], read=True) for part in (own.indices().T, own.values())]
        self._all: list[Flat] = []  # All ranks' indices and values, once their gathers have started.
        self._starting = threading.Lock()
        self._group = channel.group.subgroup(range(len(channel.ranks)), channel.calls_started())
        self._counting: CollectiveRequest[Any] = CollectiveRequest(
            channel.group._core,
            "all_gather",
            np.array([len(own.values())], np.int64),
            np.empty(len(channel.ranks), np.int64),
            identity=zlib.crc32(f"{tensor.shape} {tensor.sparse_dim()}".encode()) | 1,
        )
        super().__init__(channel, "all_reduce", self._counting, None)
        self.outputs = [tensor]

    def ends_within(self, seconds: float) -> bool:
        deadline = time.monotonic() + seconds
        if not self.ended and not self._counting._ended_within(seconds):
            return False
        try:
            with self._starting:
                if not self.ended and not self._all:
                    self._gather(self._counting.wait().tolist())
        except BaseException as error:
            self._end(None, error if isinstance(error, Error) else error_for("canceled", repr(error)))
            if not isinstance(error, Exception):
                raise
        return super().ends_within(max(deadline - time.monotonic(), 0))

    def _gather(self, rows: list[int]) -> None:
        requests: list[CollectiveRequest[Any]] = []
        for own in self._own:
            row = own.tensors[0].shape[1:]
            self._all.append(out := Flat([own.tensors[0].new_empty((sum(rows), *row))], read=False))
            counts = [count * row.numel() for count in rows]
            requests.append(CollectiveRequest(self._group._core, "all_gather", own.array, out.array, counts=counts))
        self.prelude, self.request = requests

    def _succeed(self, outcome: Any) -> None:
        total, indices, values = self.outputs[0], self._all[0].tensors[0], self._all[1].tensors[0]
        with torch.inference_mode(total.is_inference()), torch.no_grad():
            total.copy_(torch.sparse_coo_tensor(indices.T, values, total.shape, **_CHECK_INDICES).coalesce())

    def _remark_on(self, error: Error) -> str:
        """The two groups fail together."""
        remark = super()._remark_on(error)
        with contextlib.suppress(Error):
            if not self.channel.job._survives or not self.channel.has_lost_a_rank:  # Or the whole epoch has failed.
                self._group.abort()
                self.channel.group.abort()
        return remark
