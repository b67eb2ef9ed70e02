"""Finds where each step of a training loop starts, and keeps a snapshot of the state as it was there.

`train` can only be called again from its first line, so a recovery must go back to the top of the loop. The moment at which
`state.step` changes is too early, since the loop may still count its batch or end an epoch. The first `forward` is too late, since
the loop may have changed the state by then. So the frames that were running as the step was counted are traced: when one of
them comes to code that lies before all that it has run since, a loop around the count has begun its next round.

A second snapshot is taken at the step's first `forward` or `backward`, since a new call of `train` may not do again what came before
that. A `Replay` finds out which of the two to go back to. It tries the second first if the loop has changed its position by then, as
`for state.epoch in ...` does.

Gradients are not copied. If a round leaves some for the next, as an epoch's last batches may, the step goes back to before them.
So it does if that round was counted, as long as the gradients have changed no parameter.

Where the top cannot be seen it is guessed, and tried last. A second loop's first round has no jump back, so the end of the first loop
stands in for its top. And a debugger or a coverage tool that has the thread's trace function need not call those of the frames,
so they are then looked at whenever they make a call.
"""

from __future__ import annotations

import dis
import functools
import inspect
import os
import sys
from types import CodeType, FrameType
from typing import Any, Iterator, NamedTuple

import torch
from torch.nn.parallel import DistributedDataParallel
from torch.utils.hooks import unserializable_hook

from ._buffers import LastUpdates
from ._parameters import drop_reducers, has_gradient, modules_in, parameters_in, set_gradient
from ._replay import Replay
from ._snapshot import Snapshot, position_of
from ._state import State, step_watchers


class _Round(NamedTuple):
    """What a `StepStart` knew of an earlier round."""

    top: Snapshot | None
    loop_end: Snapshot | None
    snapshot: Snapshot
    position_at_top: list[Any]
    has_moved: bool
    place: str | None


class StepStart:
    """Serves one call of `train`, which the frame `caller` makes. The `replay` is told when that begins to train."""

    def __init__(self, state: State, allow_pickle: bool, caller: FrameType, replay: Replay):
        self._state, self._allow_pickle, self._caller, self._replay = state, allow_pickle, caller, replay
        self.step = int(state.step)  # As it was last counted.
        self._parameters = self._present_parameters()
        self._modules = {id(module): module for module in modules_in(dict(sorted(vars(state).items())))}  # In one order on all ranks.
        self.last_updates = LastUpdates(self._modules.values())
        self._has_run_backward = False  # Since the count or the latest top.
        self._accumulating: _Round | None = None  # The round that began the gradients which this one has been left.
        self._top: Snapshot | None = None
        self._position_at_top: list[Any] = []
        self._shares_tracing = False  # Whether a debugger or a coverage tool traced the last count.
        self._loop_end: Snapshot | None = None  # From when a loop around the count was left, if no top has come since.
        self._snapshot: Snapshot | None = None  # From when the step began to train.
        self._place: str | None = None  # The calls that led to the latest first `forward`.
        self._has_moved = False  # Whether the position was then another than at the top.
        self._position_at_forward: list[Any] | None = None  # From a snapshot with no top before it until a `backward`.
        self._wrappers: set[int] = set()  # The `id`s of the DistributedDataParallels that have been called since the snapshot.
        self._awaited: list[tuple[torch.Tensor, torch.Tensor]] = []  # The buffers that the latest is broadcasting, and their copies.
        self.note_top()
        # A hook for all modules precedes a module's own, such as that of `spectral_norm`, and is not copied with it.
        self._hooks = [torch.nn.modules.module.register_module_forward_pre_hook(each) for each in (self._before_forward, self._follow_broadcast)]
        self._hooks += [each.register_hook(unserializable_hook(lambda _: self._before_gradient())) for each in self._parameters if each.requires_grad]
        step_watchers[id(state)] = self._trace_loops

    def close(self) -> None:
        del step_watchers[id(self._state)]
        del self._caller  # The cycle would keep the snapshot.
        _stop_tracing()
        self.last_updates.close()
        for hook in self._hooks:
            hook.remove()

    def note_top(self, is_same_loop: bool = False) -> None:
        if is_same_loop and self._has_run_backward and self._has_gradients():
            return
        self._end_round()
        self._forget()  # Or there would be two copies for a moment.
        self.last_updates.note_snapshot()
        self._top, self._position_at_top = Snapshot(self._state, self._parameters, self._allow_pickle), position_of(self._state)

    def note_way_out(self) -> None:
        """A round that has trained nothing has left the loop. A new call of `train` might skip what follows, so that must stay."""
        if not self._is_settled():
            self._forget()
            if self._accumulating is not None and self._is_present(self._accumulating.snapshot):
                self._accumulating = None

    def note_loop_end(self) -> None:
        if not self._is_present(self._top) and not self._is_settled():
            self._forget()
            self._loop_end = None  # Or there would be two copies for a moment.
            self._loop_end = Snapshot(self._state, self._parameters, self._allow_pickle)

    def go_back(self) -> None:
        """What the loop has done between two steps stays. A step that has been counted is taken back only for its unused gradients."""
        if not self._replay.is_open:
            self.last_updates.apply(filter(None, (self._top, self._loop_end, self._snapshot)))
            if self._position_at_forward not in (None, position_of(self._state)):
                self._forget()  # The loop has counted on with no `backward`, so that `forward` may have been the last step's.
            if self._accumulating is not None and self._needs(self._accumulating):
                self._top, self._loop_end, self._snapshot, self._position_at_top, self._has_moved, self._place = self._accumulating
                self._accumulating.snapshot.restore()
            has_trained = self._is_settled()
            if self._is_present(self._top) and not has_trained:
                self._take_snapshot()
            if self._snapshot is not None and self._is_settled():
                self._begin_replay(self._snapshot, has_trained)
        self._forget()
        self._replay.restore()
        for parameter in self._present_parameters():
            set_gradient(parameter, has_gradient(parameter))
            drop_reducers(parameter)

    def _end_round(self) -> None:
        if self._accumulating is None and self._snapshot is not None and self._has_run_backward:
            self._accumulating = _Round(self._top, self._loop_end, self._snapshot, self._position_at_top, self._has_moved, self._place)
        if self._accumulating is not None and not self._has_gradients_of(self._accumulating):
            self._accumulating = None
        self._loop_end, self._has_run_backward = None, False

    def _has_gradients_of(self, earlier: _Round) -> bool:
        """A counted round's are used up once a parameter has changed, although the loop may clear them only later, or never."""
        return (self._is_present(earlier.top) or earlier.snapshot.has_values_of(self._learning_parameters())) and self._has_gradients()

    def _learning_parameters(self) -> Iterator[torch.Tensor]:
        """Those that the loop has added come last, since it takes long to look through a state."""
        for find in lambda: self._parameters, self._present_parameters:
            yield from (each for each in find() if each.requires_grad or each.grad is not None)

    def _needs(self, earlier: _Round) -> bool:
        """Before its `backward` the loop may yet clear the gradients. To go back is then safe only if the state says where to."""
        if earlier.top is None and self._is_present(earlier.snapshot):
            return False  # It may have been a validation.
        if not earlier.snapshot.still_fits():
            return False  # A new layer or group of parameters cannot be taken back.
        return self._has_run_backward or (self._has_gradients_of(earlier) and earlier.position_at_top != position_of(self._state))

    def _begin_replay(self, at_forward: Snapshot, has_trained: bool) -> None:
        top, is_guess = self._top or self._loop_end, self._top is None or self._shares_tracing
        if is_guess and top is not None and top.attributes != at_forward.attributes:
            top = None  # A new call might not make the attribute again, and die for lack of it.
        self._replay.begin(at_forward, top, is_guess or self._has_moved, self._place, has_trained)

    def _present_parameters(self) -> list[torch.Tensor]:
        return list({id(each): each for each in parameters_in(vars(self._state)).values()}.values())

    def _has_gradients(self) -> bool:
        """Nothing clears those of a parameter that no optimizer has."""
        optimizers = [each for each in vars(self._state).values() if isinstance(each, torch.optim.Optimizer)]
        gradients = (each.grad for each in parameters_in(optimizers).values() or self._parameters)
        return any(each is not None and each.to_dense().count_nonzero() for each in gradients)

    def _forget(self) -> None:
        self._top = self._snapshot = self._position_at_forward = None
        self._wrappers, self._awaited = set(), []

    def _is_present(self, snapshot: Snapshot | None) -> bool:
        return snapshot is not None and bool(snapshot.step == self._state.step)

    def _is_settled(self) -> bool:
        return self._is_present(self._snapshot)

    def _take_snapshot(self) -> None:
        if not self._is_present(self._top):
            self._forget()
            self.last_updates.note_snapshot()
        self._has_moved = self._top is not None and self._position_at_top != position_of(self._state)
        self._snapshot, self._wrappers = Snapshot(self._state, self._parameters, self._allow_pickle, self._top or self._loop_end), set()

    def _settle(self, place: str | None) -> None:
        """The step has begun to train, so from now on all that it changes is taken back."""
        if not self._is_settled():
            self._take_snapshot()
            self._place = place
            if self._top is not None:
                _stop_watching_calls()  # A call that the step has skipped so far would pass for another top.

    def _before_forward(self, module: torch.nn.Module, _: object) -> None:
        """A loss or a transform of the data is in training mode even while the models are validated. A trace would record the copying."""
        if ((self._replay.is_open or not self._is_settled()) and getattr(module, "training", False) and torch.is_grad_enabled()
                and not torch.jit.is_tracing() and any(id(part) in self._modules and getattr(part, "training", False) for part in module.modules())):
            place = " ".join(f"{each.f_code.co_name}:{each.f_lineno}" for each in self._frames_from(sys._getframe(1)))
            self._replay.note_forward(place)
            if not self._is_settled():
                has_seen_top = self._top is not None and self._snapshot is None
                self._settle(place)
                self._position_at_forward = None if has_seen_top else position_of(self._state)

    def _follow_broadcast(self, module: torch.nn.Module, _: object) -> None:
        """DistributedDataParallel gives every rank the buffers of rank 0 before it calls its model. Only those count, and rank 0 may be lost."""
        while self._awaited:
            buffer, copy = self._awaited.pop()
            with torch.inference_mode(copy.is_inference()):
                copy.copy_(buffer)
        if isinstance(module, DistributedDataParallel) and not torch.jit.is_tracing():
            self.last_updates.note_call(module)
            if (latest := self._snapshot or self._top) is not None and id(module) not in self._wrappers:
                self._wrappers.add(id(module))
                self._awaited = latest.unchanged_buffers(module)

    def _before_gradient(self) -> None:
        self._replay.note_backward()
        self._settle(None)
        if self._accumulating is not None and not self._has_run_backward and not self._has_gradients():  # The loop has cleared them.
            self._accumulating = None
        self._position_at_forward, self._has_run_backward = None, True

    def _frames_from(self, frame: FrameType | None) -> list[FrameType]:
        """Up to that of `train`. Empty in another thread."""
        frames = []
        while frame is not None and frame is not self._caller:
            frames.append(frame)
            frame = frame.f_back
        return [] if frame is None else frames

    def _trace_loops(self, frame: FrameType | None) -> None:
        """`frame` has just set `state.step`."""
        if self.step == self._state.step:
            return
        self._replay.note_count()
        self.last_updates.note_count()
        self.step = int(self._state.step)
        self._end_round()
        if not (frames := self._frames_from(frame)):
            return
        _stop_watching_calls()
        self._shares_tracing = sys.gettrace() not in (None, _trace_no_new_frame)
        tracers = {each: _LoopTracer(self, each, each.f_trace if self._shares_tracing else None) for each in frames}
        for each, tracer in tracers.items():
            each.f_trace = tracer
        if not self._shares_tracing:
            sys.settrace(_trace_no_new_frame)
        elif sys.getprofile() is None:
            sys.setprofile(_CallWatcher(tracers))


class _LoopTracer:
    """The trace function of one frame, from one count of a step to the next. Positions are offsets in its bytecode."""

    def __init__(self, start: StepStart, frame: FrameType, replaced: Any):
        self._replaced: Any = replaced._replaced if isinstance(replaced, _LoopTracer) else replaced  # A debugger's trace function.
        self._start, self._step, self._counted_at = start, start.step, frame.f_lasti
        self._loop_ends = [end for top, end in _loops_in(frame.f_code) if top <= frame.f_lasti <= end]
        self._latest = frame.f_lasti
        self._earliest = frame.f_lasti  # Rounds that come no further back, as those that accumulate gradients, start no step.
        self._has_jumped = False

    def __call__(self, frame: FrameType, event: str, argument: Any) -> _LoopTracer:
        self.look(frame, event, argument)
        if self._replaced is not None:
            self._replaced = self._replaced(frame, event, argument) or self._replaced
        return self

    def look(self, frame: FrameType, event: str = "line", argument: Any = None) -> None:
        if self._step != self._start.step or (event == "exception" and issubclass(argument[0], StopIteration)):
            return
        if event == "exception":  # The way to its handler is not the end of the loop.
            self._has_jumped = False
        elif event == "line" and frame.f_lasti < self._earliest:
            self._start.note_top(_is_one_loop(frame.f_code, frame.f_lasti, self._earliest))
            self._earliest, self._has_jumped = frame.f_lasti, True
        elif self._has_jumped and frame.f_lasti > self._counted_at:
            self._has_jumped = False
            self._start.note_way_out()
        has_returned = event == "return" and not frame.f_code.co_flags & inspect.CO_GENERATOR
        if any(self._latest <= end and (has_returned or end < frame.f_lasti) for end in self._loop_ends):
            self._start.note_loop_end()
        self._latest = frame.f_lasti


class _CallWatcher:
    """A profile function that stands in for the trace functions of these frames. To set an attribute of the state is a call too."""

    def __init__(self, tracers: dict[FrameType, _LoopTracer]):
        self._tracers = tracers

    def __call__(self, frame: FrameType, *_: Any) -> None:
        for each in frame, frame.f_back:
            if each in self._tracers:
                self._tracers[each].look(each)


@functools.lru_cache
def _loops_in(code: CodeType) -> list[tuple[int, int]]:
    """The top of each, and its last jump back."""
    return list({each.argval: each.offset for each in dis.get_instructions(code) if "JUMP_BACKWARD" in each.opname}.items())


def _is_one_loop(code: CodeType, test: int, body: int) -> bool:
    """A `while` loop has two tops: `continue` jumps to its test, and the end of a round to its body. An outer loop would end later."""
    ends = dict(_loops_in(code))
    return test in ends and body in ends and body <= ends[test] < ends[body]


def _trace_no_new_frame(*_: Any) -> None:
    """A frame's own trace function is called only while its thread has one too."""


def _stop_watching_calls() -> None:
    if isinstance(sys.getprofile(), _CallWatcher):
        sys.setprofile(None)


def _stop_tracing() -> None:
    _stop_watching_calls()
    if sys.gettrace() is _trace_no_new_frame:
        sys.settrace(None)


os.register_at_fork(after_in_child=_stop_tracing)  # It would slow a data loader's workers.
