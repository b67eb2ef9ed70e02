"""Simulated: 7,999 processes on 1,000 slow machines wait for one, which is paused, cut off or killed.

Prints one line for each run, which takes about 5 s, and exits with 1 if any broke P4.
"""

import itertools
import re
import subprocess
from concurrent.futures import ThreadPoolExecutor

# Microseconds that a packet costs a host, and percent of packets lost.
COSTS_AND_LOSSES = [(50, 0), (50, 1), (50, 30), (100, 0), (100, 1), (200, 0), (200, 1)]
# The hub's queue, the fault, and its milliseconds.
FAULTS = [("64M", "kill", 1), *itertools.product(["4M", "64M"], ["pause", "cut"], [4900, 2000, 500])]


def define(add):
    add("seeds", type=int, nargs="?", default=5, help="of each case (5)")
    add("jobs", type=int, nargs="?", default=4, help="runs at a time (4)")


def run(options):
    def held(case):
        seed, (cost, loss), (queue, fault, ms) = case
        words = (
            f"sim hub --round-trip-us 1000 --socket 8M --tunnel-us {cost} --loss {loss} --queue {queue} "
            f"--fault {fault} --fault-ms {ms} --network-seed {seed}"
        )
        result = subprocess.run([options.build / "bin/sennit", *words.split()], stdout=subprocess.PIPE, text=True)
        figures = [
            "=".join(line.split()[:2]) for line in result.stdout.splitlines() if re.search("undisturbed|fail", line)
        ]
        verdict = "FAILS" if result.returncode else "ok"
        print(
            f"{verdict} us={cost} loss={loss} queue={queue} {fault} ms={ms} seed={seed} {' '.join(figures)}\n",
            end="",
            flush=True,
        )
        return result.returncode == 0

    with ThreadPoolExecutor(options.jobs) as pool:
        return False in list(pool.map(held, itertools.product(range(1, options.seeds + 1), COSTS_AND_LOSSES, FAULTS)))
