"""Takes the place of backend.cpp in PyTorch 1.13, which has no back ends, and wherever that cannot be compiled.

It is a whole process group, so its calls do not pass torch's dispatcher, and it cannot share a group with NCCL.
"""

from __future__ import annotations

import ctypes
import sys
from collections.abc import Callable
from datetime import timedelta
from typing import Any

import torch
import torch.distributed as dist
from torch._C._distributed_c10d import Work as TorchWork

from .._core import uninterrupted_finalizer
from ._calls import STARTING_CALLS, Calls
from ._extension import HAS_BACKENDS
from ._work import Work

_OLD_NAMES = {
    "_allgather_base": "all_gather_single",
    "allgather_into_tensor_coalesced": "all_gather_single_coalesced",
    "_reduce_scatter_base": "reduce_scatter_single",
    "reduce_scatter_tensor_coalesced": "reduce_scatter_single_coalesced",
    "alltoall_base": "all_to_all_single",
}


def _references(work: TorchWork) -> int:
    """The count in the C++ object, of which one is Python's. pybind11 keeps the pointer to that object behind the
    `PyObject` header, and `c10::intrusive_ptr_target` keeps the count behind its virtual table."""
    address = ctypes.c_size_t.from_address(id(work) + object.__basicsize__).value
    return ctypes.c_uint32.from_address(address + ctypes.sizeof(ctypes.c_void_p)).value


_held_by_torch: set[PythonWork] = set()
"""torch's C++ does not keep the Python half of a `Work` alive, and would wait for ever on one that has lost it."""


class PythonWork(TorchWork):
    def __init__(self, work: Work):
        super().__init__()
        self._future: torch.futures.Future[list[torch.Tensor]] | None = None
        self._work = work
        if _held_by_torch:
            _held_by_torch.difference_update([each for each in list(_held_by_torch) if _references(each) == 1])

    @uninterrupted_finalizer
    def __del__(self, finalizing: Any = sys.is_finalizing) -> None:
        if not finalizing() and "_work" in vars(self) and _references(self) > 1:  # Ctrl-C may have ended `__init__`.
            _held_by_torch.add(self)

    def get_future(self) -> torch.futures.Future[list[torch.Tensor]]:
        if self._future is None:
            operation = self._work._operation
            ended: torch.futures.Future[None] = torch.futures.Future()
            # Only an exception in a callback makes a future fail in a way that torch's C++ sees.
            future = ended.then(lambda _: operation.result())
            self._work.when_ended(lambda *_: ended.set_result(None))
            self._future = future  # Only now, since after Ctrl-C nothing might end it.
        return self._future

    def wait(self, timeout: timedelta | None = None) -> bool:
        return self._work.wait(timeout)

    def is_completed(self) -> bool:
        return self._work.is_completed()

    def is_success(self) -> bool:
        return self._work.is_success()

    def exception(self) -> Exception | None:
        return self._work.exception()

    def result(self) -> list[torch.Tensor]:
        return self._work.result()

    def source_rank(self) -> int:
        return self._work.source_rank()

    _source_rank = source_rank


class PythonGroup(dist.ProcessGroup):
    # torch 2 keeps these in a group's back ends.
    group_name = group_desc = ""

    def __init__(self, calls: Calls):
        super().__init__(calls.rank, calls.size)  # type: ignore[call-arg]
        self._calls = calls
        self.monitored_barrier, self.set_timeout = calls.monitored_barrier, calls.set_timeout
        self.shutdown, self.abort = calls.shutdown, calls.abort
        if HAS_BACKENDS:  # `async_save` asks for a group's devices.
            self._register_backend(torch.device("cpu"), self.BackendType.CUSTOM, None)  # type: ignore[attr-defined]

    def getBackendName(self) -> str:
        return "sennit"

    def getGroupName(self) -> str:
        return self.group_name

    def setGroupName(self, name: str) -> None:
        self.group_name = name

    def getGroupDesc(self) -> str:
        return self.group_desc

    def setGroupDesc(self, description: str) -> None:
        self.group_desc = description

    _set_group_name, _set_group_desc = setGroupName, setGroupDesc


def _passing_on(start: Callable[..., Work]) -> Callable[..., PythonWork]:
    return lambda self, *arguments, **keywords: PythonWork(start(self._calls, *arguments, **keywords))


for _name in (*STARTING_CALLS, *_OLD_NAMES):
    setattr(PythonGroup, _name, _passing_on(getattr(Calls, _OLD_NAMES.get(_name, _name))))
