"""Latency, message rates and bandwidth between two netlab hosts. Needs root.

The kernel's lower bound, Sennit and its baselines take turns. Prints medians, ranges and ratios as a Markdown table.

  bench/run two-hosts                                     everyone, on clean, wire and lossy
  bench/run two-hosts -n clean -r 3 -c limits sennit sennit:SENNIT_PROVIDERS=direct

Contenders and networks are written as for bench/run compare; `limits` is the lower bound.
"""

import sys
from statistics import median

from .. import contenders, networks, tables
from ..lab import Lab, Shape, add_options, reports_in
from ..turns import alternate

LOWER_BOUND = "limits"
# Each figure's heading, and how to pick the best.
FIGURES = {
    "latency_us": ("8 B one way, µs", min),
    "latency_p99_us": ("its p99, µs", min),
    "fetch_add_us": ("fetch-add, µs", min),
    "rate_8B_million_per_s": ("8 B, M/s", max),
    "rate_4K_million_per_s": ("4 KiB, M/s", max),
    "send_GB_per_s": ("1 MiB send, GB/s", max),
    "hot_GB_per_s": ("from one buffer, GB/s", max),
    "read_GB_per_s": ("read, GB/s", max),
    "write_GB_per_s": ("write, GB/s", max),
}
# A run of `sennit bench`, and the row and column of each figure in it.
SENNIT_RUNS = {
    "latency --sizes=8": {"latency_us": (0, "p50_us"), "latency_p99_us": (0, "p99_us")},
    "atomic --seconds=0.2": {"fetch_add_us": (0, "p50_us")},
    "rate --sizes=8,4K": {"rate_8B_million_per_s": (0, "million_per_s"), "rate_4K_million_per_s": (1, "million_per_s")},
    **{f"bandwidth --sizes=1M --op={op}": {f"{op}_GB_per_s": (0, "GB_per_s")} for op in ("send", "read", "write")},
    "bandwidth --sizes=1M --hot": {"hot_GB_per_s": (0, "GB_per_s")},
}


def define(add):
    everyone = [
        LOWER_BOUND,
        "sennit",
        "sennit:SENNIT_PROVIDERS=direct",
        "mpi-tcp",
        "mpi-ucx",
        "ofi-rxm",
        "ofi-net-rxm",
        "ofi-rxd",
    ]
    add_options(add, entrants=everyone, on=["clean", "wire", "lossy"], rounds=5, timeout=20)


def run_floor(lab, build, timeout):
    def run(test):
        program = f"{build.resolve()}/bin/limits {test}"
        client = f"sleep 0.2; {program} $(getent hosts h1 | cut -d' ' -f1)"
        _, lines = lab.launch([["on", "1", "sh", "-c", f"{program} serve"], ["on", "0", "sh", "-c", client]], timeout)
        return [float(line.partition("=")[2]) for line in lines if line.startswith("udp")]

    figures = {f"{op}_GB_per_s": rate for rate in run("udp-checked") for op in ("send", "read", "write")}
    if lab.network.name in ("clean", "wire", "shallow"):  # The raw ping-pong does not survive a lost packet.
        for one_way in run("udp-pingpong"):
            figures.update(latency_us=one_way, fetch_add_us=2 * one_way)
    return figures


def run_sennit(lab, contender, timeout):
    figures = {}
    for words, places in SENNIT_RUNS.items():
        command = [contender.program("sennit"), "bench", *words.split(), *contender.arguments[2:], "--json"]
        for report in reports_in(lab.launch_ranks(contender, command, timeout)[1]):
            figures.update({name: report["rows"][row][column] for name, (row, column) in places.items()})
    return figures


def run_baseline(lab, contender, timeout):
    _, lines = lab.launch_ranks(contender, [*contender.command(), "--pair"], timeout)
    return {name: value for report in reports_in(lines) for name, value in report.items()}


def figures_of(label, entrant, lab, options):
    if label == LOWER_BOUND:
        figures = run_floor(lab, options.build, options.timeout)
    else:
        figures = (run_sennit if entrant.arguments[0] == "sennit" else run_baseline)(lab, entrant, options.timeout)
    print(lab.network.name, label, *(f"{name}={value:.3g}" for name, value in figures.items()), file=sys.stderr)
    return figures


def ratio(values, ours, others, best):
    medians = [median(values[other]) for other in others if values[other]]
    return f"{median(values[ours]) / best(medians):.2f}x" if values[ours] and medians else "-"


def table(samples, entrants, rounds):
    rows = [
        [label, *(tables.cell(samples[name][label], rounds) if samples[name][label] else "-" for name in FIGURES)]
        for label in entrants
    ]
    yardsticks = {
        "lower bound": [label for label in entrants if label == LOWER_BOUND],
        "best baseline": [label for label, entrant in entrants.items() if entrant and entrant.is_fair_baseline],
    }
    rows += [
        [f"{label} / {title}", *(ratio(samples[name], label, others, best) for name, (_, best) in FIGURES.items())]
        for label in entrants
        if label.startswith("sennit")
        for title, others in yardsticks.items()
        if others
    ]
    return tables.table(["", *(heading for heading, _ in FIGURES.values())], rows)


def run(options):
    entrants = {LOWER_BOUND: None} if LOWER_BOUND in options.contenders else {}
    for entrant in contenders.choose([label for label in options.contenders if label != LOWER_BOUND], options.build):
        entrants[entrant.label] = entrant
    for network in networks.choose(options.networks):
        with Lab(Shape(2, 1), network, options.build) as lab:
            samples = alternate(
                list(entrants), options.rounds, lambda label: figures_of(label, entrants[label], lab, options)
            )
        print(
            f"\n**{network.name}**, {options.rounds} rounds\n\n{table(samples, entrants, options.rounds)}", flush=True
        )
