"""What a rank owes the others when it leaves a collective call in a way that they know nothing of.

Python runs a signal's handler between any two lines, so Ctrl-C may end a call before it has counted, amid it or after.
The program cannot tell which. If it repeated the call it might be one ahead of the others, and if not, one behind.
"""

from __future__ import annotations

import contextlib
import functools
import traceback
from collections.abc import Callable
from typing import Concatenate, ParamSpec, Protocol, TypeVar

from .errors import Error


class _Member(Protocol):
    def _give_up(self) -> None:
        """Fails the others' calls: it revokes the epoch if the job survives failures, and otherwise aborts the
        group."""


_M = TypeVar("_M", bound=_Member)
_P = ParamSpec("_P")
_T = TypeVar("_T")


def mark_as_known(error: BaseException) -> None:
    """For an exception of this rank's own, once the call has failed on the others too."""
    vars(error)["_known_to_all_ranks"] = True


def _is_known(error: BaseException) -> bool:
    """An `Error` that has come through the program's own code, such as a signal's handler, is not this call's."""
    modules = (frame.f_globals.get("__package__") for frame, _ in traceback.walk_tb(error.__traceback__))
    return "_known_to_all_ranks" in vars(error) or (
        isinstance(error, Error) and all(each == __package__ for each in modules)
    )


def guarded(call: Callable[Concatenate[_M, _P], _T]) -> Callable[Concatenate[_M, _P], _T]:
    """Gives up after any exception but the library's own, of which the other ranks are told anyway."""

    @functools.wraps(call)
    def run(self: _M, /, *arguments: _P.args, **keywords: _P.kwargs) -> _T:
        try:
            return call(self, *arguments, **keywords)
        except BaseException as error:
            if not _is_known(error):
                with contextlib.suppress(Error):  # The job has ended, or a handler has forked and this is the child.
                    self._give_up()
            raise

    return run
