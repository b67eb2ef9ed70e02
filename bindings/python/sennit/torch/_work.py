"""torch's handle for an operation."""

from __future__ import annotations

import ctypes
import sys
from datetime import timedelta
from typing import Any

import torch
from torch._C._distributed_c10d import Work as TorchWork

from .._core import uninterrupted_finalizer
from ._completer import Completer
from ._errors import for_torch
from ._operation import Operation, Receive, timed_out

# These hooks start further collectives from callbacks. On another thread those would race with the next bucket's, and
# the ranks would not agree on the order. So they get futures that have ended, as they do from NCCL.
_CHAINING_HOOKS = {f"torch.distributed.algorithms.ddp_comm_hooks.{name}" for name in ("powerSGD_hook", "quantization_hooks")}


def _references(work: TorchWork) -> int:
    """The count in the C++ object, of which one is Python's. pybind11 keeps the pointer to that object behind the
    `PyObject` header, and `c10::intrusive_ptr_target` keeps the count behind its virtual table."""
    address = ctypes.c_size_t.from_address(id(work) + object.__basicsize__).value
    return ctypes.c_uint32.from_address(address + ctypes.sizeof(ctypes.c_void_p)).value


_held_by_torch: set[Work] = set()
"""torch's C++ does not keep the Python half of a `Work` alive, and would wait for ever on one that has lost it."""


class Work(TorchWork):
    def __init__(self, operation: Operation, completer: Completer, group: object):
        super().__init__()
        self._operation, self._completer = operation, completer
        self._group = group  # The completer's thread ends when its group is dropped.
        self._future: torch.futures.Future[list[torch.Tensor]] | None = None
        if _held_by_torch:
            _held_by_torch.difference_update([work for work in list(_held_by_torch) if _references(work) == 1])

    @uninterrupted_finalizer
    def __del__(self, finalizing: Any = sys.is_finalizing) -> None:
        if finalizing() or "_future" not in vars(self):  # Ctrl-C may have ended `__init__`.
            return
        operation = self._operation
        if _references(self) > 1:
            _held_by_torch.add(self)
        elif not operation.ended and self._future is None and not operation.channel.closed:
            self._completer.add(operation)

    def wait(self, timeout: timedelta | None = None) -> bool:
        """After a `timeout` of the caller's own, the operation goes on. After the group's, it is given up."""
        operation = self._operation
        if timeout:
            if not operation.poll(timeout.total_seconds()):
                raise for_torch(timed_out(timeout.total_seconds()), f"waiting for {operation.name}")
        elif not operation.ends_within(operation.timeout):
            operation.give_up(operation.timeout)
        operation.result()
        return True

    def get_future(self) -> torch.futures.Future[list[torch.Tensor]]:
        if self._future is None:
            operation = self._operation
            ended: torch.futures.Future[None] = torch.futures.Future()
            # Only an exception in a callback makes a future fail in a way that torch's C++ sees.
            future = ended.then(lambda _: operation.result())
            caller = sys._getframe().f_back
            chains = caller is not None and caller.f_globals.get("__name__") in _CHAINING_HOOKS
            if (chains or self._completer.is_current_thread()) and not operation.ends_within(operation.timeout):
                operation.give_up(operation.timeout)
            if operation.ended or (operation.channel.closed and operation.ends_within(operation.timeout)):
                ended.set_result(None)
            else:
                self._completer.add(operation, ended)
            self._future = future  # Only now, since after Ctrl-C nothing might end it.
        return self._future

    def is_completed(self) -> bool:
        return self._operation.poll(0)

    def is_success(self) -> bool:
        return self._operation.error is None

    def exception(self) -> Exception | None:
        return self._operation.error

    def result(self) -> list[torch.Tensor]:
        self.wait()
        return self._operation.result()

    def source_rank(self) -> int:
        if not isinstance(self._operation, Receive):
            raise RuntimeError("only a receive has a source")
        return self._operation.source

    _source_rank = source_rank
