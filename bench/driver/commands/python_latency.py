"""A blocking ping-pong from Python, in µs for one way: Sennit's package against mpi4py. Needs root.

  bench/run python-latency -s 2x1 -c sennit sennit:build=../before/build mpi-tcp

Contenders and networks are written as for bench/run compare.
"""

from .. import contenders, tables
from ..lab import BENCH, add_options, complain, in_each_lab, reports_in
from ..turns import alternate


def define(add):
    add_options(
        add, entrants=["sennit", "mpi-tcp", "mpi-ucx"], on=["clean"], rounds=5, shapes=["2x1", "1x2"], timeout=60
    )


def run(options):
    entrants = contenders.choose(options.contenders, options.build)

    def times_of(entrant, lab):
        variables = [f"PYTHONPATH={entrant.build.resolve()}/python", "OPENBLAS_NUM_THREADS=1"]
        library = "mpi4py" if entrant.uses_mpirun else "sennit"
        command = ["env", *variables, "/usr/bin/python3", BENCH / "python/latency.py", library]
        ending, lines = lab.launch_ranks(entrant, command, options.timeout)
        if ending != "ok":
            complain(entrant.label, ending, lines)
            return {}
        return reports_in(lines)[0]

    def measure(lab):
        samples = alternate(entrants, options.rounds, lambda entrant: times_of(entrant, lab))
        print(f"\n**{lab.network.name}**, {lab.shape}\n\n{tables.times_table(samples, entrants, options.rounds)}")

    in_each_lab(options, measure)
