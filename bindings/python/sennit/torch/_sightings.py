"""Sees `train` wherever it uses a loader, seeds a generator, or makes one of a few calls that every training has."""

from __future__ import annotations

import contextlib
import functools
import random
import sys
import threading
import traceback
import types
from collections.abc import Callable, Iterator
from typing import TYPE_CHECKING, Any

import numpy as np
import torch
from torch.utils.data import DataLoader, get_worker_info
from torch.utils.data.dataloader import _BaseDataLoaderIter

from ._generators import global_generators
from ._source import Place, frames_below, place_of
from ._state import is_compiling
from ._wrappers import replaced

if TYPE_CHECKING:
    from ._way_back import WayBack

_GENERATORS_CALLS = (
    (torch, "manual_seed", "get_rng_state", "set_rng_state"),
    (random, "seed", "getstate", "setstate"),
    (np.random, "seed", "get_state", "set_state"),
)


class Sightings:
    def __init__(self, way_back: WayBack) -> None:
        self._way_back = way_back
        self._thread: int | None = None  # That of `train`, while it runs.
        self._outer: set[types.FrameType] = set()  # The frames of the callers of `train`.

    @contextlib.contextmanager
    def watching(self) -> Iterator[None]:
        calls: list[tuple[Any, str, Callable[..., Any]]] = [
            (DataLoader, "__iter__", self._way_back.start_loader),
            (_BaseDataLoaderIter, "__next__", self._way_back.fetch),
            (torch.Tensor, "backward", self._backward),
            (
                torch.optim.Optimizer,
                "zero_grad",
                clear := functools.partial(self._pass, then=self._way_back.note_clearing),
            ),
            (torch.nn.Module, "zero_grad", clear),
            (torch.nn.Module, "train", self._pass),
            (torch.no_grad, "__exit__", self._pass),
            (torch.distributed, "barrier", self._way_back.wait),
            (torch.nn.parallel.DistributedDataParallel, "_sync_buffers", self._way_back.wait),
        ]
        for (owner, *names), generator in zip(_GENERATORS_CALLS, global_generators()):
            notes = (trail := self._way_back.trail).note_seed, trail.note_saving, trail.note_setting
            for name, note in zip(names, notes):
                calls.append((owner, name, functools.partial(self._pass, then=functools.partial(note, generator))))
        self._thread = threading.get_ident()
        self._outer = {frame for frame, _ in traceback.walk_stack(sys._getframe())}
        with contextlib.ExitStack() as stack:
            stack.callback(setattr, self, "_thread", None)
            stack.callback(self._outer.clear)
            for owner, name, handle in calls:
                stack.enter_context(replaced(owner, name, self._handled(getattr(owner, name), handle)))
            yield

    def pausing(self) -> contextlib.AbstractContextManager[None]:
        return replaced(self, "_thread", None)

    def is_in_train(self) -> bool:
        return self._thread == threading.get_ident() and get_worker_info() is None

    def frames(self) -> list[types.FrameType]:
        return frames_below(self._outer)

    def here(self) -> Place:
        return place_of(self.frames())

    def _handled(self, original: Callable[..., Any], handle: Callable[..., Any]) -> Callable[..., Any]:
        if (
            "torch._dynamo" in sys.modules
        ):  # Compiled code may leave `call` to the interpreter, and compile its callees.
            handle = sys.modules["torch._dynamo"].disable(handle)

        @functools.wraps(original)
        def call(*arguments: Any, **keywords: Any) -> Any:
            if is_compiling() or not self.is_in_train():
                return original(*arguments, **keywords)
            return handle(functools.partial(original, **keywords), *arguments)

        return call

    def _pass(self, call: Callable[..., Any], *arguments: Any, then: Any = None) -> Any:
        if then or not self._way_back.trail.has_trained:
            self._way_back.note(again=then is not None)
        result = call(*arguments)
        if then:
            then()
        return result

    def _backward(self, call: Callable[..., Any], loss: torch.Tensor, *arguments: Any) -> Any:
        self._way_back.note_training(loss)
        return call(loss, *arguments)
