"""The state of a training loop, as the loop sees it."""

from __future__ import annotations

from typing import TYPE_CHECKING, Any

import torch

if TYPE_CHECKING:
    from ._commits import Commits

is_compiling = getattr(getattr(torch, "compiler", None), "is_compiling", bool)


class State:
    """What a training loop needs in order to go on, as attributes. After a failure every rank gets its own back, as
    they were at the last `commit`.

    It holds tensors, plain data and random generators. It also holds models, optimizers and whatever else has
    `load_state_dict`, which must be there when `survive` is called, since a replacement needs them too.
    """

    __slots__ = ("_commits", "__dict__", "__weakref__")  # `_commits` is no part of the state, and so is not in `vars`.
    _commits: Commits | None

    def __init__(self, step: int = 0, **attributes: Any):
        vars(self).update(step=step, **attributes)

    # `wait=False` hides the sending of what differs between ranks, as shards do. It is off because a commit that has
    # returned may then be lost. Turn it on where commits are frequent. See journal/cheap-commits.md.
    def commit(self, *, wait: bool = True) -> None:
        """Makes this the point from which every rank goes on after a failure. All ranks must call it equally often.
        Outside `survive` it does nothing.

        With `wait=False` it returns once the state is copied, and the copies travel while training goes on. Until the
        next commit, a failure may then lead back to the one before. All ranks must give the same."""
        if self._commits is not None:
            self._commits.commit(wait)

    def restore(self, **made_by_train: Any) -> None:
        """Goes back to the last commit once more, if the loop has made one. `train` may call this once, before its
        first commit, to undo what its preparations have done to the state and to the random generators. Before
        it, every call of `train` gets the random numbers that the first got.

        The arguments are what only `train` can make, such as a sharded model and its optimizer. They get what their
        namesakes held at that commit, and are part of all later ones."""
        if self._commits is not None:
            self._commits.restore(made_by_train)

    def __getattribute__(self, name: str) -> Any:
        if not is_compiling() and name in super().__getattribute__("__dict__") and self._commits is not None:
            self._commits.way_back.note_use(name)
        return super().__getattribute__(name)

    def __getattr__(self, name: str) -> Any:
        if name == "_commits":
            return None
        if not is_compiling() and self._commits is not None:
            self._commits.way_back.note_use(name)
        raise AttributeError(name)

    def __setattr__(self, name: str, value: Any) -> None:
        if name != "_commits" and self._commits is not None:
            if not is_compiling():
                self._commits.way_back.note_use(name, value)
            if name == "step" and value != super().__getattribute__("step"):
                self._commits.count_step()
        object.__setattr__(self, name, value)

    def __getstate__(self) -> dict[str, Any]:
        return vars(self)
