"""A group's first future starts a thread. A signal's handler may raise before the first line of any function, so this
raises there, at each function in turn. The exception must come out, and the group's later futures must end."""

import itertools
import sys
import threading
from types import FrameType
from typing import Any

import torch
import torch.distributed as dist

import sennit.torch  # noqa: F401


class Stop(BaseException):
    pass


def is_interrupted(work: Any, place: int) -> bool:
    calls = itertools.count()

    def interrupt(_frame: FrameType, _event: str, _argument: object) -> None:
        if next(calls) == place:
            raise Stop

    try:
        sys.settrace(interrupt)
        work.get_future()
    except Stop:
        return True
    finally:
        sys.settrace(None)
    assert next(calls) <= place, f"the exception was lost at function {place}"
    return False


dist.init_process_group("sennit")
for place in itertools.count():
    group = dist.new_group()
    interrupted = is_interrupted(dist.all_reduce(torch.ones(1), group=group, async_op=True), place)
    ended = threading.Event()
    later = dist.all_reduce(torch.ones(1), group=group, async_op=True)
    later.get_future().add_done_callback(lambda _, ended=ended: ended.set())
    assert ended.wait(20), f"a later future did not end after an exception at function {place}"
    if not interrupted:
        break
assert place > 0
print("ok 0 of 1")
