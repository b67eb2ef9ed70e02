"""The night on Sennit and its baselines, in turn, on netlab's networks. Needs root.

Prints medians and ranges as a Markdown table, and with --out also writes the raw results and a chart.

  bench/run compare                                   everyone, on the four profiles
  bench/run compare -c sennit mpi-tcp -n lossy -r 3   a quick look
  bench/run compare -c sennit sennit:SENNIT_EAGER_BYTES=64K sennit:build=../baseline/build -s 4x2 8x3
  bench/run compare -n clean -s 4x2 3x8 -p night phases   the night and another rhythm, at the lab's own shape too
  bench/run compare -n sweep --out results/sweep      time against loss

A contender is NAME[:CHANGE...]. A change is VARIABLE=VALUE, a --flag for its program, build=FOLDER,
or tcp=stock|tuned|cubic|reno|bbr. Tuned, the default, is `netlab tune-tcp` with CUBIC or BBR, as suits the network.
The change `latest` takes Open MPI, UCX and libfabric from the folder $OPEN_MPI_5. MPICH is taken from $MPICH, which
must also be set when the build is configured. The group `latest` is all of those baselines.
"""

import json
import os
import random
import sys
from pathlib import Path

from .. import contenders, tables
from ..lab import add_options, in_each_lab
from ..turns import in_turn


def define(add):
    add_options(add, entrants=["all"], on=["profiles"], shapes=["4x2"], rounds=5, timeout=60)
    add("-p", "--patterns", nargs="+", default=["night"], choices=["night", "all-to-all", "chain", "phases"])
    add("--steps", type=int, default=500)
    add("--step-bytes", default="1MB")
    add("--compute-ms", help="each rank also computes for up to so long in every step")
    add("--sleep-ms", help="or sleeps")
    add("--warmup", type=int, default=10, help="untimed steps, in which the baselines make their connections (10)")
    add("--seed", type=int, default=random.randrange(10**6), help="of the first round; by default a fresh one")
    add("--give-up", type=int, default=2, help="failures in a row after which a contender skips the case (2)")
    add("--show", nargs="+", default=[], metavar="FIELD", help="more columns, from the night's JSON")
    add("--out", type=Path, help="write OUT.json, OUT.md and OUT.png")
    add("--overview", type=Path, metavar="PNG", help="draw the night's step on all networks side by side")
    add("--replay", type=Path, nargs="+", metavar="JSON", help="run nothing, and present these earlier results")


def run_case(options, lab, entrants, pattern):
    """Yields a result for each contender in each round. All get the round's seed, and who goes first rotates."""
    failures = dict.fromkeys(entrants, 0)
    pauses = {"compute-ms": options.compute_ms, "sleep-ms": options.sleep_ms}
    for number in range(options.rounds):
        seed = options.seed + number
        night = [
            "--json",
            f"--pattern={pattern}",
            f"--seed={seed}",
            f"--steps={options.steps}",
            f"--step-bytes={options.step_bytes}",
            f"--warmup={options.warmup}",
            *(f"--{name}={value}" for name, value in pauses.items() if value),  # The first version has neither.
        ]
        for entrant in in_turn(entrants, number):
            if failures[entrant] >= options.give_up or not entrant.can_run(pattern):
                continue
            result = {
                "contender": entrant.label,
                "position": entrants.index(entrant),
                "baseline": entrant.is_fair_baseline,
                "network": lab.network.name,
                "shape": str(lab.shape),
                "pattern": pattern,
                "seed": seed,
                "load_average": os.getloadavg()[0],
                **lab.run(entrant, night, options.timeout),
            }
            failures[entrant] = 0 if result["outcome"] == "ok" else failures[entrant] + 1
            print(tables.progress_line(result), file=sys.stderr, flush=True)
            yield result


def measure(options):
    entrants = contenders.choose(options.contenders, options.build)
    results = []

    def in_lab(lab):
        for pattern in options.patterns:
            for result in run_case(options, lab, entrants, pattern):
                results.append(result)  # one by one, so that an interruption keeps them

    try:
        in_each_lab(options, in_lab)
    except KeyboardInterrupt:
        print("interrupted: these are the results so far", file=sys.stderr)
    return results


def run(options):
    if options.replay:
        results = [json.loads(line) for path in options.replay for line in path.read_text().splitlines()]
    else:
        results = measure(options)
    table = tables.markdown(results, options.show)
    print(table)
    if options.out and results:
        from .. import charts  # matplotlib takes a second to load

        options.out.parent.mkdir(parents=True, exist_ok=True)
        Path(f"{options.out}.json").write_text("".join(json.dumps(result) + "\n" for result in results))
        Path(f"{options.out}.md").write_text(table + "\n")
        charts.draw(results, f"{options.out}.png")
    if options.overview and results:
        from .. import charts

        charts.draw_overview(results, options.overview)
