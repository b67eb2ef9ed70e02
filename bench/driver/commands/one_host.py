"""Two processes of one machine: Sennit and its baselines, in turn, pinned to the same two cores.

Prints medians and ranges as a Markdown table. In a virtual machine the cores move, so the time that a cache line takes
between them is probed around each run, and --line keeps only the runs for which it lay in a range.

  bench/run one-host
  bench/run one-host --cores 6 7 -r 9 --line 0 100 --libfabric /opt/libfabric-main/lib
  bench/run one-host -t latency -c sennit sennit:SENNIT_ATTACH=0 sennit:build=../old/build ucx
"""

import json
import os
import socket
import statistics
import subprocess
import sys
import time
from collections import defaultdict, namedtuple

from .. import pair
from ..tables import spread_of, table

# `buffers` is how many a stream goes through, or 0 for a ping-pong. `scale` turns messages a second into the unit.
Test = namedtuple("Test", "title size buffers scale sennit")
MIB = 1 << 20
TESTS = {
    "latency": Test("8 B latency, µs", 8, 0, None, "latency"),
    "rate": Test("8 B, M/s", 8, 1, 1e-6, "rate --hot"),
    "rate-4k": Test("4 KB, M/s", 4096, 1, 1e-6, "rate --hot"),
    "hot": Test("1 MiB, one buffer, GB/s", MIB, 1, MIB / 1e9, "bandwidth --hot"),
    "cold": Test("1 MiB, 64 buffers, GB/s", MIB, 64, MIB / 1e9, "bandwidth"),
}
BASELINES = ["ucx", "mpi", "mpi-ucx", "libfabric"]


def output_of(command, **variables):
    return subprocess.run(
        ["timeout", "20", *command], env=os.environ | variables, check=True, text=True, capture_output=True
    ).stdout


def priority(options):
    return "chrt --reset-on-fork --fifo 1" if options.realtime else ""


def on_core(core, options):
    return [*priority(options).split(), "taskset", "-c", str(core)]


def run_sennit(contender, test, options):
    _, build, variables, flags = pair.parse_label(contender, options.build)
    sennit = build / "bin/sennit"
    command = [
        sennit,
        "run",
        "-n",
        "2",
        "--",
        *pair.pinned(options.cores, "SENNIT_JOB_RANK", priority(options)),
        sennit,
        "bench",
        *test.sennit.split(),
        "--sizes",
        str(test.size),
        "--json",
        *flags,
    ]
    row = json.loads(output_of(command, **variables))["rows"][0]
    return row["million_per_s"] * 1e6 if test.buffers else row["mean_us"]


def run_under_mpi(name, test, options):
    program = [str(options.build / "bin/pair-baselines"), name.split("-")[0], str(test.size), str(test.buffers)]
    command = [
        *pair.mpirun(pair.UCX if name == "mpi-ucx" else pair.OWN_SHM),
        *pair.pinned(options.cores, "OMPI_COMM_WORLD_RANK", priority(options)),
        *program,
    ]
    variables = {"LD_LIBRARY_PATH": options.libfabric} if name == "libfabric-other" else {}
    return float(output_of(command, **variables))


def run_ucx(test, options):
    if test.buffers > 1:
        return None  # ucx_perftest has one buffer.
    with socket.create_server(("127.0.0.1", 0)) as unused:
        port = str(unused.getsockname()[1])
    count = max(5000, (4 << 30) // (test.size + 1000) // (1 if test.buffers else 4))
    common = [
        "ucx_perftest",
        "-p",
        port,
        "-t",
        "tag_bw" if test.buffers else "tag_lat",
        "-s",
        str(test.size),
        "-n",
        str(count),
        "-w",
        str(count // 20),
        "-f",
        *(["-O", "64"] if test.buffers else []),
    ]
    with subprocess.Popen(
        ["timeout", "20", *on_core(options.cores[1], options), *common],
        stdout=subprocess.DEVNULL,
        stderr=subprocess.DEVNULL,
    ):
        time.sleep(0.3)
        output = output_of([*on_core(options.cores[0], options), *common, "127.0.0.1"])
    final = output.splitlines()[-1].split()
    return float(final[-1] if test.buffers else final[3])


def value_of(contender, test, options):
    name = contender.split(":")[0]
    if name == "sennit":
        value = run_sennit(contender, test, options)
    else:
        value = run_ucx(test, options) if name == "ucx" else run_under_mpi(name, test, options)
    return value * test.scale if value and test.scale else value


def cache_line_ns(options):
    first = ["chrt", "--fifo", "1"] if options.realtime else []
    return float(output_of([*first, str(options.build / "bin/cache-line"), *map(str, options.cores)]))


def measure(options):
    values, lines = defaultdict(list), []
    for _ in range(options.repeats * options.patience):
        for test in options.tests:
            for contender in (c for c in options.contenders if len(values[c, test]) < options.repeats):
                before = cache_line_ns(options)
                if not options.line[0] <= before <= options.line[1]:
                    continue
                try:
                    value = value_of(contender, TESTS[test], options)
                except subprocess.CalledProcessError as error:
                    print(f"{contender} failed in {test}: {error.stderr or 'it hung'}", file=sys.stderr)
                    value = None
                if options.line[0] <= cache_line_ns(options) <= options.line[1]:
                    values[contender, test].append(value)
                    lines.append(before)
    return {key: [value for value in found if value] for key, found in values.items()}, lines


def against_best_baseline(values, test, options):
    medians = {c: statistics.median(values[c, test]) for c in options.contenders if values[c, test]}
    speed = {c: median if TESTS[test].buffers else 1 / median for c, median in medians.items()}
    best = max((speed[c] for c in speed if not c.startswith("sennit")), default=None)
    return f"{speed['sennit'] / best:.2f}x" if best and "sennit" in speed else ""


def define(add):
    add("-c", "--contenders", nargs="+", default=["sennit", *BASELINES], help="NAME, or sennit:CHANGE:CHANGE...")
    add("-t", "--tests", nargs="+", default=list(TESTS), choices=TESTS)
    add("-r", "--repeats", type=int, default=5)
    pair.add_core_options(add)
    add("--patience", type=int, default=6, help="tries for each run that --line is to keep")
    add("--realtime", action="store_true", help="keep other work off the two cores, on a busy machine; needs root")
    add("--libfabric", metavar="FOLDER", help="also measure the libfabric in this folder")


def run(options):
    options.contenders += ["libfabric-other"] if options.libfabric else []

    values, lines = measure(options)
    rows = [[c, *(spread_of(values[c, test]) for test in options.tests)] for c in options.contenders]
    rows.append(
        ["speed against best baseline", *(against_best_baseline(values, test, options) for test in options.tests)]
    )
    print(table(["", *(TESTS[test].title for test in options.tests)], rows))
    fewest = min((len(found) for found in values.values() if found), default=0)
    print(f"\nA cache line took {spread_of(lines)} ns. Each figure is of at least {fewest} runs.")
