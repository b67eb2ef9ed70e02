"""A process that `multiprocessing` has forked ends by `os._exit`, so its endpoints must be closed for it."""

from __future__ import annotations

import multiprocessing.util
import os
import threading
import weakref
from typing import Any

from ._collective import give_up_calls_under_way

_endpoints: dict[int, weakref.WeakSet[Any]] = {}  # By process.


def close_at_childs_end(endpoint: Any) -> None:
    if multiprocessing.parent_process() is None or multiprocessing.get_start_method(allow_none=True) == "spawn":
        return
    if os.getpid() not in _endpoints:
        multiprocessing.util.Finalize(None, _close_after_threads, exitpriority=-1)  # After those of the program.
    _endpoints.setdefault(os.getpid(), weakref.WeakSet()).add(endpoint)


def _awaited_threads() -> list[threading.Thread]:
    own = (threading.main_thread(), threading.current_thread())
    return [thread for thread in threading.enumerate() if thread.is_alive() and not thread.daemon and thread not in own]


def _close_after_threads() -> None:
    """Some versions of Python end and join the threads only after the finalizers."""
    if _awaited_threads():
        threading.Thread(target=_close).start()
    else:
        _close()


def _close() -> None:
    while threads := _awaited_threads():
        threads[0].join()
    give_up_calls_under_way()
    for endpoint in list(_endpoints[os.getpid()]):
        endpoint.close()
