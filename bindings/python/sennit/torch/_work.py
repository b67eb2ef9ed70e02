"""What torch may ask of a call that it has started. The names are those of torch's `Work`."""

from __future__ import annotations

import sys
from collections.abc import Callable
from datetime import timedelta
from typing import Any

import torch

from .._core import uninterrupted_finalizer
from ._completer import Completer
from ._errors import for_torch
from ._operation import Operation, Receive, timed_out

# These hooks start further collectives from callbacks. On another thread those would race with the next bucket's, and
# the ranks would not agree on the order. So they get futures that have ended, as they do from NCCL.
_CHAINING_HOOKS = {
    f"torch.distributed.algorithms.ddp_comm_hooks.{name}" for name in ("powerSGD_hook", "quantization_hooks")
}


def _is_called_by_chaining_hook() -> bool:
    caller = sys._getframe().f_back
    while caller is not None and caller.f_globals.get("__package__") == __package__:
        caller = caller.f_back
    return caller is not None and caller.f_globals.get("__name__") in _CHAINING_HOOKS


class Work:
    def __init__(self, operation: Operation, completer: Completer, group: object):
        self._operation, self._completer = operation, completer
        self._group = group  # The completer's thread ends when its group is dropped.
        self._is_unattended = True  # Whether the completer has yet to be given the operation.

    @uninterrupted_finalizer
    def __del__(self, finalizing: Any = sys.is_finalizing) -> None:
        if not finalizing() and vars(self).get("_is_unattended"):  # Ctrl-C may have ended `__init__`.
            operation = self._operation
            if not operation.ended and not operation.channel.closed:
                self._completer.add(operation)

    def wait(self, timeout: timedelta | None = None) -> bool:
        """After a `timeout` of the caller's own, the operation goes on. After the group's, it is given up."""
        operation = self._operation
        if not timeout:
            operation.finish()
        elif not operation.poll(timeout.total_seconds()):
            raise for_torch(timed_out(timeout.total_seconds()), f"waiting for {operation.name}")
        operation.result()
        return True

    def when_ended(self, end_future: Callable[[list[torch.Tensor], str | None], None]) -> None:
        """Calls the function once, with the outputs and the text of any error."""
        operation = self._operation

        def report() -> None:
            end_future(operation.outputs, None if operation.error is None else str(operation.error))

        if operation.channel.closed or self._completer.is_current_thread() or _is_called_by_chaining_hook():
            operation.finish()
        if operation.ended:
            report()
        else:
            self._completer.add(operation, report)
            self._is_unattended = False

    def is_completed(self) -> bool:
        return self._operation.poll(0)

    def is_success(self) -> bool:
        return self._operation.error is None

    def exception(self) -> Exception | None:
        return self._operation.error

    def result(self) -> list[torch.Tensor]:
        self._operation.finish()
        return self._operation.result()

    def source_rank(self) -> int:
        if not isinstance(self._operation, Receive):
            raise RuntimeError("only a receive has a source")
        return self._operation.source
