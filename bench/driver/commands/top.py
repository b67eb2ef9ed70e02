"""What `sennit top` costs a job, on netlab. Needs root. Prints a Markdown table.

Runs of the night differ by far more than the cost. So one long night is watched in every other half second, and each
such window is compared with its neighbour. Processor time and packets are counted where no work hides them: in a night
whose first machine sleeps, while all other ranks wait for it.
"""

import os
import signal
import statistics
import subprocess
import time
from argparse import Namespace
from collections.abc import Callable
from pathlib import Path

from .. import contenders, tables
from ..lab import Lab, add_options, in_each_lab
from ..turns import alternate
from .survive import descendants, read

WINDOW_S = 0.5
Totals = Callable[[list[int], int], dict[str, float]]  # of the ranks' processes and the command's


def define(add: Callable[..., object]) -> None:
    add_options(add, entrants=None, on=["clean"], shapes=["3x8"], rounds=40)


def processes(launchers: list[subprocess.Popen[bytes]], command: str) -> list[int]:
    pids = (pid for launcher in launchers for pid in descendants(launcher.pid))
    return [pid for pid in pids if read(f"/proc/{pid}/cmdline").split("\0")[1:2] == [command]]


def cpu_ms(pids: list[int]) -> float:
    files = (file for pid in pids for file in Path(f"/proc/{pid}/task").glob("*/schedstat"))
    return sum(int(file.read_text().split()[0]) for file in files) / 1e6


def sent(pids: list[int], unit: str) -> int:
    """On all adapters of these processes' hosts, loopback included."""
    hosts = {Path(f"/proc/{pid}/ns/net").readlink(): pid for pid in pids}
    adapters = (line for pid in hosts.values() for line in read(f"/proc/{pid}/net/dev").splitlines()[2:])
    return sum(int(line.split(":")[1].split()[{"bytes": 8, "packets": 9}[unit]]) for line in adapters)


def progress(ranks: list[int], _top: int) -> dict[str, float]:
    return {"the night's traffic, MB": sent(ranks, "bytes") / 1e6}


def costs(ranks: list[int], top: int) -> dict[str, float]:
    return {
        "a waiting rank's processor time, ms": cpu_ms(ranks) / len(ranks),
        "its packets": sent(ranks, "packets") / len(ranks),
        "the command's processor time, ms": cpu_ms([top]),
    }


def rows_of(options: Namespace, lab: Lab, flags: str, totals: Totals, rounds: int) -> list[list[str]]:
    [sennit] = contenders.choose(["sennit"], options.build)
    night = ["sh", "-c", f'exec "$@" --steps 1000000 {flags}', "sh", *sennit.command()]
    launchers = [lab.start(each, stderr=subprocess.DEVNULL) for each in lab.commands(sennit, night)]
    time.sleep(2)
    watcher = lab.start(["on", 0, sennit.program("sennit"), "top"], stdout=subprocess.PIPE)
    if not any(f" {lab.shape.hosts * lab.shape.slots} ranks".encode() in line for line in watcher.stdout):
        raise RuntimeError("sennit top has not seen the whole job")
    os.set_blocking(watcher.stdout.fileno(), False)
    ranks, [top] = processes(launchers, "night"), processes([watcher], "top")

    def rates(is_watched: bool) -> dict[str, float]:
        watcher.stdout.read()
        began, before = time.monotonic(), totals(ranks, top)
        os.kill(top, signal.SIGCONT if is_watched else signal.SIGSTOP)
        time.sleep(WINDOW_S)
        seconds, after = time.monotonic() - began, totals(ranks, top)
        return {name: (after[name] - before[name]) / seconds for name in after}

    def row(name: str, alone: list[float], watched: list[float]) -> list[str]:
        added = [b - a for a, b in zip(alone, watched)]
        error = statistics.stdev(added) / len(added) ** 0.5
        return [name, *(f"{figure:.2f}" for figure in (*map(statistics.mean, (alone, watched, added)), error))]

    samples = alternate([False, True], rounds, rates)
    subprocess.run(["kill", "-KILL", *map(str, [top, *ranks])], check=False, stderr=subprocess.DEVNULL)
    watcher.kill()
    return [row(name, values[False], values[True]) for name, values in samples.items()]


def run(options: Namespace) -> None:
    def measure(lab: Lab) -> None:
        sleeps = "--sleep-ms $(($(hostname | tr -d h) == 0 ? 3600000 : 0))"
        rows = rows_of(options, lab, "", progress, options.rounds) + rows_of(options, lab, sleeps, costs, 8)
        header = ["in a second", "alone", "watched", "difference", "its standard error"]
        print(f"\n**{lab.network.name}**, {lab.shape}\n\n{tables.table(header, rows)}", flush=True)

    in_each_lab(options, measure)
