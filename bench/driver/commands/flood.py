"""The night with and without an attacker's flood, in turn, on netlab. Needs root.

The whole flood is aimed at rank 0, since the slowest rank sets each step. Prints a Markdown table.
"""

import subprocess
from statistics import median

from .. import contenders
from ..lab import add_options, in_each_lab, reports_in
from ..tables import spread_of

FIRST_PORT = 9000
# Gives each rank a port that the attacker can know beforehand.
ON_KNOWN_PORT = ["sh", "-c", f'SENNIT_PORT=$(({FIRST_PORT} + SENNIT_JOB_RANK)) exec "$@"', "sh"]


def define(add):
    add("-t", "--tricks", nargs="+", default=["junk", "hellos", "sessions", "forged"], help="as for `attacker`")
    add("-c", "--contender", default="sennit", help="as for bench/run compare")
    add_options(add, entrants=None, on=["clean", "lossy"], shapes=["4x2"], rounds=5)
    add("--rate", type=int, default=50_000, help="packets a second (50000)")
    add("--steps", type=int, default=300)


def run_night(options, lab, seed):
    """Its time in seconds; infinite if it failed."""
    [sennit] = contenders.choose([options.contender], options.build)
    command = [*ON_KNOWN_PORT, *sennit.command(), "--json", f"--seed={seed}", f"--steps={options.steps}", "--warmup=10"]
    _, lines = lab.launch_ranks(sennit, command, timeout=30)
    reports = reports_in(lines, "library")
    return reports[0]["wall_s"] if reports and not reports[0]["wrong"] else float("inf")


def run_flooded(options, lab, seed, trick):
    """The night's time, and the rate that the attacker reached."""
    command = [options.build / "bin/attacker", trick, str(options.rate), f"{lab.address(0)}:{FIRST_PORT}"]
    with subprocess.Popen(lab.in_network_of(lab.shape.hosts - 1) + command, stdout=subprocess.PIPE) as attacker:
        try:
            seconds = run_night(options, lab, seed)
        finally:
            attacker.terminate()
        return seconds, int(attacker.stdout.read())


def measure(options, lab):
    runs = {name: [] for name in ["none", *options.tricks]}
    for seed in range(options.rounds):
        runs["none"].append((run_night(options, lab, seed), 0))
        for trick in options.tricks:
            runs[trick].append(run_flooded(options, lab, seed, trick))
    undisturbed = median(seconds for seconds, _ in runs["none"])
    for name, results in runs.items():
        times, rates = zip(*results)
        print(
            f"| {lab.network.name} | {name} | {min(rates):,} | {spread_of(times, '.3f')} | "
            f"{undisturbed / median(times):.0%} |",
            flush=True,
        )


def run(options):
    print("| network | flood | packets/s | seconds (range) | speed kept |\n|---|---|---|---|---|")
    in_each_lab(options, lambda lab: measure(options, lab))
