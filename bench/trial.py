#!/usr/bin/python3
"""usage: trial.py PLAN OLD_BUILD SECONDS. Each call runs one more round, while one fits; later calls print the results."""

import json
import os
import random
import sys
import tempfile
import time
from pathlib import Path

from driver import contenders, networks
from driver.commands import mpi, two_hosts
from driver.lab import Lab, Shape, reports_in
from driver.turns import in_turn

PLAN, OLD, SECONDS = sys.argv[1], Path(sys.argv[2]).resolve(), float(sys.argv[3])
BUILD = Path(os.environ.get("NEW", Path(__file__).resolve().parents[1] / "build"))
STATE = Path(os.environ.get("STATE", "/tmp/trial-state.json"))
os.environ.setdefault("OPEN_MPI_5", "/tmp/ompi5")
WHO = {
    "S": "sennit",
    "O": f"sennit:build={OLD}",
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
PLANS = {
    "first": {
        ("4x2", "clean", True): [
            ("night", 500, "S O Snb tcp rxm rxm26"),
            ("phases", 300, "S O ucx net"),
            ("all-to-all", 300, "S O ucx net"),
        ],
        ("4x2", "clean", False): [
            ("night", 500, "S O Snb tcp rxm26"),
            ("phases", 300, "S O ucx net"),
            ("all-to-all", 300, "S O ucx net"),
        ],
        ("4x2", "wire", True): [("night", 200, "S O tcp rxm")],
        ("4x2", "lossy", True): [("night", 100, "S O tcp rxm")],
        ("4x2", "shallow", True): [("night", 50, "S O tcp rxm26")],
        ("3x8", "clean", True): [("night", 500, "S O Snb tcp rxm rxm26")],
        ("2x14", "clean", True): [("night", 500, "S O Snb tcp rxm rxm26")],
        ("2x1", "clean", True): [("pair", 0, "S O tcp rxm")],
    },
    "second": {
        ("4x1", "clean", True): [
            ("solver", 0, "M Mbuf M5 MO tcp ucx ucx5"),
            ("stencil", 0, "M Mbuf MO tcp ucx ucx5"),
            ("lammps", 0, "M Mbuf MO ucx"),
            ("gromacs", 0, "M Mbuf MO ucx"),
        ],
        ("4x2", "clean", True): [
            ("solver", 0, "M Mbuf MO ucx"),
            ("night", 500, "S O Snb Snl Senc rxm"),
            ("all-to-all", 300, "S O Snb Snl"),
        ],
        ("2x1", "clean", True): [("latency1", 0, "S O Snb Snl"), ("latency2", 0, "Snl Snb O S")],
    },
    "third": {
        ("4x2", "clean", True): [("night", 500, "S Snb rxm"), ("all-to-all", 300, "S Snb")],
        ("3x8", "clean", True): [("night", 500, "S Snb rxm")],
    },
    "rehearsal": {
        ("2x1", "clean", False): [("night", 5, "S O rxm26"), ("pair", 0, "S rxm"), ("solver", 0, "M5 MO")],
    },
}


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
    if not steps:
        entrant.variables.update(mpi.ONE_THREAD)
        figures = mpi.figures_of(entrant, lab, program, 25, checksums)
        figures.pop("packets a message", None)
        return figures
    words = ["--json", f"--pattern={program}", f"--seed={seed}", f"--steps={steps}", "--step-bytes=1MB", "--warmup=10"]
    result = lab.run(entrant, words, 20)
    if result["outcome"] != "ok":
        print(result["outcome"], str(result.get("log"))[:200])
        return {}
    return {"s": result["wall_s"], "p99": result["p99_step_ms"]}


def one_round(state):
    number, seed, cores = len(state["rounds"]), random.randrange(10**6), sorted(os.sched_getaffinity(0))
    for (shape, network, spare), cases in PLANS[PLAN].items():
        size = Shape.parse(shape)
        os.sched_setaffinity(0, cores if spare else cores[: size.hosts * size.slots])
        with Lab(size, networks.named(network), BUILD) as lab:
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
    for case, series in state["cases"].items():
        wanted = list(next((run for runs in series.values() for run in runs if run), {}))
        yield f"# {case}: {'|'.join(wanted)}"
        for name, runs in series.items():
            yield f"{name} " + "|".join(" ".join(f"{run[k]:.4g}" if k in run else "-" for run in runs) for k in wanted)


def main():
    state = json.loads(STATE.read_text()) if STATE.exists() else {"rounds": [], "cases": {}, "printed": 0}
    spent = [seconds for _, seconds in state["rounds"]]
    if len(spent) < 4 and sum(spent) + min(spent, default=0) < SECONDS:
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
