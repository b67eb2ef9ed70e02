"""What `sennit top` costs a job, on netlab. Needs root. Prints a Markdown table.

Runs of the night differ by more than the cost. So it is also counted where nothing hides it: as the processor time and
the packets of a night whose first machine sleeps, while all other ranks wait for it.
"""

import contextlib
import subprocess
import time
from argparse import Namespace
from collections.abc import Callable, Iterator
from pathlib import Path

from .. import contenders, tables
from ..lab import Lab, add_options, in_each_lab, reports_in
from ..turns import alternate
from .survive import descendants, read

WINDOW_S = 2.0


def define(add: Callable[..., object]) -> None:
    add_options(add, entrants=None, on=["clean"], shapes=["3x8"], rounds=5)
    add("--steps", default="1000", help="of each timed night (1000)")


def processes(launchers: list[subprocess.Popen[str]], command: str) -> list[int]:
    pids = (pid for launcher in launchers for pid in descendants(launcher.pid))
    return [pid for pid in pids if read(f"/proc/{pid}/cmdline").split("\0")[1:2] == [command]]


def start_night(lab: Lab, build: Path, *command: str) -> list[subprocess.Popen[str]]:
    [sennit] = contenders.choose(["sennit"], build)
    return [lab.start(each, stdout=subprocess.PIPE, text=True) for each in lab.commands(sennit, list(command))]


@contextlib.contextmanager
def watching(lab: Lab, build: Path, is_watched: bool) -> Iterator[list[int]]:
    """Yields the process of `sennit top`, if any, once that has shown a view."""
    if not is_watched:
        yield []
        return
    for _ in range(100):  # It fails until the job has a rank.
        top = lab.start(["on", 0, build / "bin/sennit", "top"], stdout=subprocess.PIPE, stderr=subprocess.DEVNULL)
        if top.stdout.readline():
            break
    else:
        raise RuntimeError("sennit top finds no job")
    try:
        yield processes([top], "top")
    finally:
        subprocess.run(["kill", *map(str, processes([top], "top"))], check=False)
        top.communicate()


def cpu_seconds(pids: list[int]) -> float:
    files = (file for pid in pids for file in Path(f"/proc/{pid}/task").glob("*/schedstat"))
    return sum(int(file.read_text().split()[0]) for file in files) / 1e9


def packets_sent(pids: list[int]) -> int:
    """On all adapters of these processes' hosts, loopback included."""
    hosts = {Path(f"/proc/{pid}/ns/net").readlink(): pid for pid in pids}
    adapters = (line for pid in hosts.values() for line in read(f"/proc/{pid}/net/dev").splitlines()[2:])
    return sum(int(line.split(":")[1].split()[9]) for line in adapters)


def measure(options: Namespace, lab: Lab) -> None:
    night = f"{options.build}/bin/sennit night --json --steps {options.steps}"

    def timed(is_watched: bool) -> dict[str, float]:
        launchers = start_night(lab, options.build, "sh", "-c", f"exec {night} --warmup 10")
        with watching(lab, options.build, is_watched):
            lines = [line for launcher in launchers for line in launcher.communicate()[0].splitlines()]
        [report] = reports_in(lines, "library")
        return {} if report["wrong"] else {"the night, s": report["wall_s"]}

    def counted(is_watched: bool) -> dict[str, float]:
        with watching(lab, options.build, is_watched) as top:
            ranks = processes(waiting_night, "night")

            def totals() -> dict[str, float]:
                return {
                    "a rank's processor time, us a second": 1e6 * cpu_seconds(ranks) / len(ranks),
                    "the command's, us a second": 1e6 * cpu_seconds(top),
                    "packets a second for each rank": packets_sent(ranks) / len(ranks),
                }

            before = totals()
            time.sleep(WINDOW_S)
            return {name: (total - before[name]) / WINDOW_S for name, total in totals().items()}

    samples = alternate([False, True], options.rounds, timed)
    sleeps = "--sleep-ms $(($(hostname | tr -d h) == 0 ? 3600000 : 0))"
    waiting_night = start_night(lab, options.build, "sh", "-c", f"exec {night} {sleeps}")
    time.sleep(WINDOW_S)
    samples |= alternate([False, True], options.rounds, counted)
    rows = [[name, *(tables.cell(by[side], options.rounds) for side in (False, True))] for name, by in samples.items()]
    print(f"\n**{lab.network.name}**, {lab.shape}\n\n{tables.table(['', 'alone', 'watched'], rows)}", flush=True)


def run(options: Namespace) -> None:
    in_each_lab(options, lambda lab: measure(options, lab))
