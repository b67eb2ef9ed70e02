"""Sennit's collectives and Open MPI's own, in turn, on netlab. Needs root.

Prints microseconds for one call, as medians and ranges, and Sennit's speed against the best baseline. Results are
checked.

  bench/run collectives                                    4x2 and 3x8, on clean and lossy
  bench/run collectives -s 8x3 -n shallow --sizes 1024,1048576 --only all-reduce

Contenders and networks are written as for bench/run compare. Further options go to the program: --sizes, --only and
--seconds.
"""

from .. import contenders, tables
from ..lab import add_options, complain, in_each_lab, reports_in
from ..turns import alternate

PASSES_OPTIONS_ON = True


def define(add):
    add_options(
        add, entrants=["sennit", "mpi-tcp"], on=["clean", "lossy"], shapes=["4x2", "3x8"], rounds=3, timeout=120
    )
    add("--brief", action="store_true", help="leave out the ranges")


def figures_of(entrant, lab, options):
    command = [
        entrant.program("collectives-race"),
        "--library",
        "mpi" if entrant.uses_mpirun else "sennit",
        *options.passed_on,
    ]
    ending, lines = lab.launch_ranks(entrant, command, options.timeout)
    if ending != "ok":
        complain(entrant.label, ending, lines)
    return {figure: value for report in reports_in(lines) for figure, value in report.items()}


def run(options):
    entrants = contenders.choose(options.contenders, options.build)

    def measure(lab):
        samples = alternate(entrants, options.rounds, lambda entrant: figures_of(entrant, lab, options))
        print(
            f"\n**{lab.network.name}**, {lab.shape}\n\n"
            f"{tables.times_table(samples, entrants, options.rounds, options.brief)}",
            flush=True,
        )

    in_each_lab(options, measure)
