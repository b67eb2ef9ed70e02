"""Shows by the library's own counters that a mechanism was at work in a trial. No promise is judged by them."""

import collections
import contextlib
import re
import subprocess
import threading
import time

from lab.hosts import SENNIT, Lab, descendants


def insist_on(lab: Lab, *names: str) -> None:
    """Samples the lab's processes in turn with `sennit stat`. The trial fails if one of these counters stays at 0."""
    latest: dict[tuple[int, str], int] = {}
    totals = lab.truth["counters"] = collections.Counter(dict.fromkeys(names, 0))

    def sample(pid: int) -> None:
        with contextlib.suppress(subprocess.TimeoutExpired):  # It is paused.
            command = [SENNIT, "stat", "--json", str(pid)]
            report = subprocess.run(command, capture_output=True, text=True, timeout=1, check=False).stdout
            for name in names:
                count = sum(map(int, re.findall(rf'"{name}": ?(\d+)', report)))
                totals[name] += max(0, count - latest.get((pid, name), 0))
                latest[pid, name] = count or latest.get((pid, name), 0)

    def keep_sampling() -> None:
        while lab.is_up:
            for process in [process for process in lab.started if process.returncode is None]:
                for pid in descendants(process.pid) or [process.pid]:
                    sample(pid)
                    time.sleep(0.3)

    threading.Thread(target=keep_sampling, daemon=True).start()
