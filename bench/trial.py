#!/usr/bin/python3
"""usage: trial.py PLAN OLD_BUILD SECONDS. Each call runs one more round, while one fits; later calls print the results."""

import json
import os
import random
import subprocess
import sys
import tempfile
import time
from pathlib import Path
from types import SimpleNamespace

from driver import contenders, networks
from driver.commands import bulk, collectives, mpi, two_hosts
from driver.lab import Lab, Shape, reports_in
from driver.turns import in_turn

PLAN, OLD, SECONDS = sys.argv[1], Path(sys.argv[2]).resolve(), float(sys.argv[3])
BUILD = Path(os.environ.get("NEW", Path(__file__).resolve().parents[1] / "build"))
STATE = Path(os.environ.get("STATE", "/tmp/trial-state.json"))
os.environ.setdefault("OPEN_MPI_5", "/tmp/ompi5")
WHO = {
    "S": "sennit",
    "O": f"sennit:build={OLD}",
    "F": f"sennit:build={os.environ.get('FIRST', '/tmp/first/build')}",
    "P": "sennit-plugin",
    "Stcp": "sennit:SENNIT_PROVIDERS=shm,tcp",
    "tcp5": "mpi-tcp:latest:OMPI_MCA_btl=self,sm,tcp",
    "Snb": "sennit:SENNIT_BUNDLES=off",
    "Snl": "sennit:SENNIT_LANES=1",
    "Senc": "sennit:SENNIT_ENCRYPT=1",
    "tcp": "mpi-tcp",
    "ucx": "mpi-ucx",
    "ucx5": "mpi-ucx:latest",
    "rxm": "ofi-rxm",
    "rxm26": "ofi-rxm:latest",
    "net": "ofi-net",
    "M": "sennit-mpi",
    "Mnb": "sennit-mpi:SENNIT_BUNDLES=off",
    "Mbuf": "sennit-mpirun",
    "M5": "sennit-mpi:latest",
    "MO": f"sennit-mpi:build={OLD}",
}
# A lab is its shape, its network and whether cores are spare. A case is its program, its steps and its contenders.
PATTERNS = [(name, 300, "S O ucx net") for name in ("phases", "all-to-all")]
PROGRAMS = [
    ("solver", 0, "M Mbuf MO ucx ucx5"),
    ("stencil", 0, "M MO tcp ucx"),
    ("lammps", 0, "M MO ucx"),
    ("gromacs", 0, "M MO ucx"),
]
DENSE = [("night", 500, "S O F tcp rxm rxm26"), ("exchanges", 0, "M tcp ucx")]
PLANS = {
    "headline": {
        ("4x2", "clean", True): [("night", 500, "S O F P Senc tcp rxm rxm26"), ("sleepy", 300, "S O tcp rxm"), *PATTERNS],
        ("4x2", "clean", False): [("night", 500, "S O F tcp rxm rxm26"), *PATTERNS],
        ("4x2", "wire", True): [("night", 200, "S O F tcp rxm")],
        ("4x2", "lossy", True): [("night", 100, "S O F tcp rxm")],
        ("4x2", "shallow", True): [("night", 50, "S O F tcp rxm26")],
        ("3x8", "clean", True): DENSE,
        ("3x8", "wire", True): [("night", 100, "S O F tcp rxm")],
        ("3x8", "lossy", True): [("night", 50, "S O F tcp rxm")],
        ("3x8", "shallow", True): [("night", 20, "S O F tcp rxm26")],
        ("2x14", "clean", True): DENSE,
        ("4x1", "clean", True): [*PROGRAMS, ("hpcc", 0, "M tcp ucx")],
        ("4x1", "clean", False): [(name, 0, "M ucx") for name, _, _ in PROGRAMS],
        ("2x1", "clean", False): [("bulk1", 0, "S O tcp rxm")],
        ("2x1", "clean", 8): [("bulk4", 0, "S tcp rxm"), ("bulk32", 0, "S O M Senc tcp rxm")],
        ("2x1", "lossy", 8): [("bulk64", 0, "S tcp")],
        ("2x1", "capped", 8): [("bulk64", 0, "S")],
    },
    "night": {("4x2", "clean", True): [("night", 500, "S O")]},
    "late": {
        ("4x2", "clean", True): [("night", 500, "S O"), ("all-to-all", 300, "S O")],
        ("4x2", "lossy", True): [("night", 100, "S O")],
        ("4x2", "shallow", True): [("night", 50, "S O")],
        ("2x1", "clean", False): [("bulk1", 0, "S O")],
    },
    "others": {
        ("2x1", "clean", True): [("pair", 0, "S O tcp rxm")],
        ("1x24", "clean", True): [("race-small", 0, "S O M tcp ucx tcp5")],
        ("4x2", "clean", True): [("race", 0, "S O tcp ucx"), ("night", 500, "S F Senc")],
        ("3x8", "clean", True): [("race", 0, "S O tcp ucx")],
        ("4x2", "lossy", True): [("race", 0, "S tcp")],
    },
    "rehearsal": {
        ("2x1", "clean", 4): [("night", 5, "S F P"), ("sleepy", 5, "S tcp"), ("race-small", 0, "S M tcp5"), ("race", 0, "S"),
                              ("exchanges", 0, "M"), ("bulk32", 0, "S"), ("pair", 0, "S"), ("hpcc", 0, "M")],
    },
}
RUN = f"{Path(__file__).resolve().parent}/run"
# Commands that alternate by themselves, or have no rival. They run once, before the rounds.
ONCE = {
    "others": [
        *3 * [f"{RUN} one-host-sweep -r 21 -p pingpong stream -s 8 -c sennit sennit:build={OLD} plugin mpi mpi-ucx"],
        *3 * [f"{RUN} one-host-sweep -r 7 --ratios -s 1024 8192 65536 1048576 -p pingpong-fresh exchange-fresh stream-fresh"],
    ],
}
ONCE = ONCE.get(PLAN, []) + sys.argv[4:]


def measure(lab, entrant, program, steps, seed, checksums):
    if program.startswith(("pair", "latency")):
        if entrant.arguments[0] != "sennit":
            return two_hosts.run_baseline(lab, entrant, 20)
        figures = {}
        for words, places in list(two_hosts.SENNIT_RUNS.items())[: 3 if program == "pair" else 1]:
            command = [entrant.program("sennit"), "bench", *words.split(), "--json"]
            for report in reports_in(lab.launch_ranks(entrant, command, 20)[1]):
                figures.update({name: report["rows"][row][column] for name, (row, column) in places.items()})
        return figures
    if program.startswith("bulk"):
        return bulk.figures_of(entrant, lab, int(program[4:]), 60)
    if program.startswith("race"):
        words = ["--seconds", "0.08", "--sizes", "8" if program == "race-small" else "8,65536,16777216"]
        return collectives.figures_of(entrant, lab, SimpleNamespace(passed_on=words, timeout=40))
    if not steps:
        entrant.variables.update(mpi.ONE_THREAD)
        figures = mpi.figures_of(entrant, lab, program, 25, checksums)
        figures.pop("packets a message", None)
        return figures
    words = ["--json", f"--pattern={program}", f"--seed={seed}", f"--steps={steps}", "--step-bytes=1MB", "--warmup=10"]
    if program == "sleepy":
        words[1] = "--sleep-ms=2"
    result = lab.run(entrant, words, 20)
    if result["outcome"] != "ok":
        print(result["outcome"], str(result.get("log"))[:200])
        return {}
    return {"s": result["wall_s"], "p99": result["p99_step_ms"]}


def one_round(state):
    number, seed, cores = len(state["rounds"]), random.randrange(10**6), sorted(os.sched_getaffinity(0))
    for (shape, network, spare), cases in PLANS.get(PLAN, {}).items():
        size = Shape.parse(shape)
        if number > 2 and not spare:
            continue
        os.sched_setaffinity(0, cores if spare is True else cores[: spare or size.hosts * size.slots])
        queues = {"QUEUES": "16"} if cases[0][0].startswith("bulk") else {}
        with Lab(size, networks.named(network), BUILD, **queues) as lab:
            for program, steps, names in cases:
                case, checksums = f"{program} {shape} {network}{'' if spare else ' tight'}", set()
                series = state["cases"].setdefault(case, {name: [] for name in names.split()})
                for name in in_turn(names.split(), number):
                    try:
                        figures = measure(lab, contenders.parse(WHO[name], BUILD), program, steps, seed, checksums)
                    except (Exception, SystemExit) as error:
                        print(repr(error)[:200])
                        figures = {}
                    if not figures:
                        print("FAILED", case, name)
                    series[name].append(figures)
    return seed


def lines(state):
    yield from state["once"]
    for case, series in state["cases"].items():
        wanted = list(next((run for runs in series.values() for run in runs if run), {}))
        yield f"# {case}: {'|'.join(wanted)}"
        for name, runs in series.items():
            yield f"{name} " + "|".join(" ".join(f"{run[k]:.4g}" if k in run else "-" for run in runs) for k in wanted)


def main():
    state = json.loads(STATE.read_text()) if STATE.exists() else {"rounds": [], "cases": {}, "printed": 0}
    spent = [seconds for _, seconds in state["rounds"]]
    if "once" not in state:
        state["once"] = []
        for command in ONCE:
            began = time.monotonic()
            text = subprocess.getoutput(f"timeout 300 {command} 2>&1").replace(" | ", "|")
            state["once"] += [f"$ {command[-50:]}: {time.monotonic() - began:.0f} s"]
            state["once"] += [line[:300] for line in text.splitlines()[-25:] if line.strip("|- ")]
    elif len(spent) < 3 or len(spent) < int(os.environ.get("ROUNDS", 5)) and sum(spent) + min(spent, default=0) < SECONDS:
        began = time.monotonic()
        with tempfile.TemporaryDirectory() as scratch:
            os.chdir(scratch)
            state["rounds"].append((one_round(state), round(time.monotonic() - began)))
        print("seed and seconds:", state["rounds"][-1])
        if len(state["rounds"]) == 1:
            print(next(line for line in Path("/proc/cpuinfo").read_text().splitlines() if "model name" in line))
    else:
        room = 1950
        for line in list(lines(state))[state["printed"] :]:
            room -= len(line) + 1
            if room < 0:
                break
            print(line)
            state["printed"] += 1
    STATE.write_text(json.dumps(state))


main()
