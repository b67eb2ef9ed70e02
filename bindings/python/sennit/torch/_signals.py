"""Signals amid `backward`, for the groups of _python_group.py.

torch runs Python code to call such a group, and to unpack its futures. A handler could run there, and torch would turn
what it raised, such as `KeyboardInterrupt`, into a `RuntimeError`. So handlers are put off until `backward` returns.
"""

from __future__ import annotations

import _signal  # type: ignore[import]  # `signal.getsignal` makes an enumeration of each answer, which is slow.
import contextlib
import functools
import signal
import threading
from collections.abc import Callable
from types import CodeType, FrameType
from typing import Any

import torch
from torch.jit._builtins import _register_builtin

from .._core import replace_handler

# The second unpacks a future's value, straight after the wait for gradients.
_CALLED_FOR_THE_BACK_END = ("sennit.torch.", "torch._jit_internal")


class _PutOff:
    """Stands in for the handlers during one call of torch's `backward`, and is given the code that starts its
    engine."""

    latest: _PutOff | None = None

    @staticmethod
    def is_in_force() -> bool:
        """It then also serves any `backward` within that one, such as activation checkpointing makes."""
        return _PutOff.latest is not None and _PutOff.latest._due is not None

    def __init__(self, backward: CodeType):
        self._backward = backward
        self._replaced: list[tuple[int, object, Any]] = []  # The signal, the stand-in and the program's handler.
        self._due: contextlib.ExitStack | None = (
            contextlib.ExitStack()
        )  # The calls that were put off, until they are made.

    def begin(self) -> None:
        _PutOff.latest = self
        for number in range(1, signal.NSIG):
            if callable(handler := _signal.getsignal(number)):
                self._replaced.append((number, stand_in := functools.partial(self._handle, handler), handler))
                replace_handler(number, stand_in)

    def end(self) -> None:
        try:
            for number, stand_in, handler in self._replaced:
                if _signal.getsignal(number) is stand_in:  # Otherwise a hook has set another meanwhile.
                    replace_handler(number, handler)
        finally:
            due, self._due, self._replaced = self._due, None, []
            if due is not None:
                due.close()

    def _handle(self, handler: Any, number: int, frame: FrameType | None) -> None:
        if self._due is None or self._is_in_programs_hook(frame):
            handler(number, frame)
        else:
            self._due.callback(handler, number, frame)

    def _is_in_programs_hook(self, frame: FrameType | None) -> bool:
        """Those may be interrupted, as with gloo."""
        callee = None
        while frame is not None and frame.f_code is not self._backward:
            callee, frame = frame, frame.f_back
        return not (
            frame is None or callee is None or callee.f_globals.get("__name__", "").startswith(_CALLED_FOR_THE_BACK_END)
        )


def put_off_handlers_in_backward(is_in_use: Callable[[], bool]) -> None:
    original = torch.autograd.backward
    starts_engine = getattr(torch.autograd, "_engine_run_backward", original)

    @functools.wraps(original)
    def backward(*arguments: Any, **keywords: Any) -> None:
        if not is_in_use() or _PutOff.is_in_force() or threading.current_thread() is not threading.main_thread():
            return original(*arguments, **keywords)
        put_off = _PutOff(starts_engine.__code__)
        try:
            put_off.begin()
            original(*arguments, **keywords)
        finally:
            put_off.end()

    torch.autograd.backward = backward
    _register_builtin(backward, "aten::backward")  # TorchScript knows the original by its identity.
