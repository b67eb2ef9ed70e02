"""The calls of `train` that `survive` makes, in a job of one rank. A test stands in for failures and restarts."""

import contextlib
from collections.abc import Callable, Iterator
from typing import Any

import sennit
from sennit.torch import State
from sennit.torch._commits import Commits
from sennit.torch._generators import global_generators
from sennit.torch._hooks import Hooks
from sennit.torch._inventory import Inventory
from sennit.torch._joining import JoinedJob
from sennit.torch._resizing import Resizing
from sennit.torch._roll_call import RollCall
from sennit.torch._wrappers import Wrappers

job = sennit.join(manual=sennit.ManualLaunch(0, 1), survive=True)
joined = JoinedJob(job, from_launcher=True, survives=True)


@contextlib.contextmanager
def checkpoints() -> Iterator[tuple[sennit.Checkpoint, ...]]:
    pair = tuple(sennit.Checkpoint(job, copies=0, name=name) for name in ("commits", "beginning"))
    with contextlib.closing(pair[0]), contextlib.closing(pair[1]):
        yield pair


class Process:
    """A first process, or a replacement."""

    def __init__(self, state: State, allow_pickle: bool = False):
        self._state, self._inventory = state, Inventory(vars(state), allow_pickle, global_generators())
        self._hooks = Hooks(self._inventory)

    def call(self, train: Callable[[State], Any], pair: tuple[sennit.Checkpoint, ...]) -> Any:
        commits = Commits(*pair, self._inventory, self._hooks, Wrappers(), Resizing(job, None, False), RollCall(joined))
        try:
            commits.go_back(share=tuple)
            result = commits.call(train, self._state)
            commits.finish()
            return result
        finally:
            self._hooks.drop_later()
