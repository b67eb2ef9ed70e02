"""Two pinned processes of one machine, at each message size: Sennit, Open MPI through the plug-in, and the baselines.

In a virtual machine the cores move and their speed changes from one second to the next. So all contenders run at once
and take turns of a few milliseconds. Prints Markdown: the median microseconds for a message, and the median of each
turn's speed against the better baseline's. --line keeps only the turns in which a cache line's time between the cores
lay in a range, and --far makes one table of the turns in which it was shorter than so many ns, and one of the others.

  bench/run one-host-sweep
  bench/run one-host-sweep -r 100 --far 100 --open-mpi /opt/openmpi-5 -p pingpong -s 8
  bench/run one-host-sweep -r 15 --line 0 200 --ratios
  bench/run one-host-sweep -p exchange-fresh -s 8 32768 -c sennit sennit:SENNIT_ATTACH=0 sennit:build=../old/build mpi
"""

import os
import subprocess
import tempfile
from argparse import Namespace
from contextlib import ExitStack
from itertools import product
from pathlib import Path
from statistics import median

from .. import pair
from ..tables import number, spread_of, table
from ..turns import in_turn

PATTERNS = [shape + data for data in ("", "-fresh") for shape in ("pingpong", "exchange", "stream", "bistream")]
SIZES = [8, 256, *(1 << power for power in (10, 12, 13, 14, 15, 16, 18, 20))]
# MPI only starts `sennit`, and shares its times.
LAYERS = {"sennit": pair.OWN_SHM, "plugin": pair.PLUGIN, "mpi": pair.OWN_SHM, "mpi-ucx": pair.UCX}


class Contender:
    """A pair of processes that sleep until they are given a case."""

    def __init__(self, contender, options, stack):
        name, build, variables, _ = pair.parse_label(contender, options.build)
        variables["FI_PROVIDER_PATH"] = str(build / "lib")
        path = stack.enter_context(tempfile.TemporaryDirectory()) + "/cases"
        pinned = pair.pinned(options.cores, "OMPI_COMM_WORLD_RANK", "nice -n -20" if options.priority else "")
        command = [
            "timeout",
            "900",
            *pair.mpirun(LAYERS[name], options.open_mpi),
            *pinned,
            build / "bin/pair-sweep",
            "sennit" if name == "sennit" else "mpi",
            str(options.seconds),
            path,
        ]
        for rank in (0, 1):
            os.mkfifo(f"{path}.{rank}")
        self.job = stack.enter_context(
            subprocess.Popen(
                command, env=os.environ | variables, text=True, stdin=subprocess.DEVNULL, stdout=subprocess.PIPE
            )
        )
        self.pipes = [stack.enter_context(open(f"{path}.{rank}", "w")) for rank in (0, 1)]

    def measure(self, pattern, size):
        """Microseconds for a message, and nanoseconds for a cache line."""
        for pipe in self.pipes:
            print(pattern, size, file=pipe, flush=True)
        return tuple(map(float, self.job.stdout.readline().split()))


def turns_of(case, contenders, options):
    """For each turn, every contender's result. One more, before them, only warms up."""
    return [
        {name: contenders[name].measure(*case) for name in in_turn(options.contenders, turn)}
        for turn in range(options.repeats + 1)
    ][1:]


def speed_text(name, turns, baselines):
    best = min(baselines, key=lambda baseline: median(turn[baseline] for turn in turns))
    return f"{median(turn[best] / turn[name] for turn in turns):.2f}"


def rows_for(pattern, by_size, options):
    baselines = [name for name in options.contenders if name.startswith("mpi")]
    for name in [] if options.ratios else options.contenders:
        yield [pattern, name, *(number(median(turn[name] for turn in turns)) if turns else "" for turns in by_size)]
    for name in (name for name in options.contenders if baselines and name not in baselines):
        yield [pattern, f"{name}, speed", *(speed_text(name, turns, baselines) if turns else "" for turns in by_size)]


def define(add):
    add("-c", "--contenders", nargs="+", default=list(LAYERS), help="NAME, or NAME:CHANGE:CHANGE...")
    add("-p", "--patterns", nargs="+", default=PATTERNS, choices=PATTERNS)
    add("-s", "--sizes", nargs="+", type=int, default=SIZES)
    add("-r", "--repeats", type=int, default=9)
    add("--seconds", type=float, default=0.005, help="of each turn")
    pair.add_core_options(add)
    add("--far", type=float, metavar="NS")
    add("--open-mpi", type=Path, metavar="FOLDER", help="run everyone under the Open MPI that is installed there")
    add("--priority", action="store_true", help="keep most other work off the two cores, on a busy machine; needs root")
    add("--ratios", action="store_true")


def print_table(cases: dict, least_ns: float, most_ns: float, options: Namespace) -> None:
    kept = {
        case: [turn for turn in turns if all(least_ns <= line <= most_ns for _, line in turn.values())]
        for case, turns in cases.items()
    }
    lines = [line for turns in kept.values() for turn in turns for _, line in turn.values()]
    if not lines:
        print(f"In no turn did a cache line take {least_ns:g} to {most_ns:g} ns.\n")
        return
    times = {case: [{name: time for name, (time, _) in turn.items()} for turn in turns] for case, turns in kept.items()}
    rows = [
        row
        for pattern in options.patterns
        for row in rows_for(pattern, [times[pattern, size] for size in options.sizes], options)
    ]
    print(table(["", "", *(f"{size >> 10}K" if size >= 1024 else str(size) for size in options.sizes)], rows))
    counts = sorted(map(len, kept.values()))
    print(f"\nA cache line took {spread_of(lines)} ns. A cell is of {counts[0]} to {counts[-1]} turns.\n")


def run(options):
    with ExitStack() as stack:
        contenders = {name: Contender(name, options, stack) for name in options.contenders}
        cases = {case: turns_of(case, contenders, options) for case in product(options.patterns, options.sizes)}
    least_ns, most_ns = options.line
    for bounds in [(least_ns, options.far), (options.far, most_ns)] if options.far else [options.line]:
        print_table(cases, *bounds, options)
