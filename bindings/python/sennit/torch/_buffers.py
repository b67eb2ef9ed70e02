"""Keeps what rank 0's last `forward` has made of the buffers, in case it is lost before its next.

DistributedDataParallel gives every rank the buffers of rank 0 as a `forward` begins, so only those count. Rank 0 therefore sends them
once more, ahead of the gradients. All ranks make that all-reduce alike, and no step can finish before it.
"""

from __future__ import annotations

import zlib
from typing import Any, Iterable, NamedTuple

import numpy as np
import torch
import torch.distributed as dist
from torch.nn.parallel import DistributedDataParallel

from ._snapshot import Snapshot
from ._tensors import DTYPES, Flat


class _Update(NamedTuple):
    buffer: torch.Tensor
    version: int
    own: np.ndarray  # Its bytes on this rank,
    first: np.ndarray  # and on rank 0.

    def is_untouched(self) -> bool:
        """Its values cannot tell: the loop may have reset it to what it was on this rank."""
        return bool(self.buffer._version == self.version)


class LastUpdates:
    """Serves one call of `train`. A run without faults never sees what it receives."""

    def __init__(self, modules: Iterable[torch.nn.Module]):
        self._modules = list(modules)
        self._called: dict[int, Any] = {}  # By `id`, since the last all-reduce of gradients.
        self._present: dict[int, _Update] = {}  # By the buffer's `id`: those of this step,
        self._counted: dict[int, _Update] = {}  # and those of the last.

    def note_call(self, wrapper: DistributedDataParallel) -> None:
        self._called[id(wrapper)] = wrapper

    def note_count(self) -> None:
        self._present, self._counted = {}, self._present

    def note_snapshot(self) -> None:
        """An epoch's last batches may have had no count."""
        self._counted = {key: update for key, update in {**self._counted, **self._present}.items() if update.is_untouched()}

    def close(self) -> None:
        self._called = {}

    def before_all_reduce(self, group: dist.ProcessGroup) -> None:
        if not self._called or not _is_amid_backward():
            return
        wrappers = [wrapper for wrapper in self._called.values() if _will_broadcast(wrapper, group)]
        self._called = {}
        if not wrappers:
            return
        shared = {id(buffer): buffer for wrapper in wrappers for name, buffer in wrapper.module.named_buffers() if name not in wrapper.parameters_to_ignore}
        buffers = [buffer for module in self._modules for name, buffer in module._buffers.items()
                   if buffer is not None and id(buffer) in shared and name not in module._non_persistent_buffers_set and _is_dense(buffer)]
        own = [_bytes_of(each).copy() for each in buffers]
        for buffer, mine, first in zip(buffers, own, _of_first_rank(own, group)):
            if not buffer.is_inference():
                self._present[id(buffer)] = _Update(buffer, buffer._version, mine, first)

    def apply(self, snapshots: Iterable[Snapshot]) -> None:
        """Does what the next `forward` would have done, to the buffers that nothing has touched since the last step."""
        copies: dict[int, list[torch.Tensor]] = {data.data_ptr(): [] for data, *_ in self._counted.values()}
        for snapshot in snapshots:
            for data, values in snapshot.dense_tensors():
                copies.get(data.data_ptr(), []).append(values)
        for update in self._counted.values():
            for tensor in copies[update.buffer.data_ptr()] + [update.buffer] * update.is_untouched():
                if not np.array_equal(update.own, update.first) and np.array_equal(_bytes_of(tensor), update.own):
                    flat = Flat([tensor], read=False)
                    flat.array.view(np.uint8)[:] = update.first
                    flat.write_back()


def _of_first_rank(own: list[np.ndarray], group: dist.ProcessGroup) -> list[np.ndarray]:
    """Empty if they have other sizes there. A `forward` may give a buffer the shape of its batch, and the loop reset it before the next."""
    ends = np.cumsum([0] + [each.size for each in own])
    layout = [int(ends[-1]), zlib.crc32(ends.tobytes())]
    group.broadcast([first_layout := torch.tensor(layout)]).wait()
    is_alike = first_layout.tolist() == layout
    if not first_layout[0]:
        return []
    received = np.concatenate(own) if is_alike else np.empty(int(first_layout[0]), np.uint8)
    group.broadcast([torch.from_numpy(received)]).wait()
    return np.split(received, ends[1:-1]) if is_alike else []


def _will_broadcast(wrapper: Any, group: dist.ProcessGroup) -> bool:
    """Under `join`, a rank that has run out of data only imitates the calls that it knows of."""
    return bool(wrapper.process_group is group and wrapper.will_sync_module_buffers() and not wrapper._join_config.enable
                and not hasattr(wrapper, "buffer_hook"))


def _is_amid_backward() -> bool:
    try:
        torch.autograd.Variable._execution_engine.queue_callback(lambda: None)
    except RuntimeError:
        return False
    return True


def _is_dense(buffer: torch.Tensor) -> bool:
    return buffer.layout is torch.strided and buffer.dtype in DTYPES and buffer.numel() > 0


def _bytes_of(tensor: torch.Tensor) -> np.ndarray:
    return Flat([tensor], read=True).array.view(np.uint8)
