"""MPI programs over Sennit's libfabric plug-in and over its baselines, in turn, on netlab. Needs root.

Prints medians, ranges and Sennit's speed against the best baseline as Markdown tables. Every run's answers are checked.

  bench/run mpi solver -n clean lossy                 with the packets that cross the switch for each message
  bench/run mpi collectives -s 4x1 1x4 -c sennit-mpirun mpi-tcp
  bench/run mpi lammps gromacs hpcc

Contenders and networks are written as for bench/run compare. `mpi-tcp` uses Open MPI's shared memory within a host.
`sennit-mpi` completes a send on delivery, as the plug-in does by default. `sennit-mpirun` buffers it, as
`--buffered-sends` does.
"""

import contextlib
import sys
import tempfile
import time

from .. import contenders, tables
from ..lab import add_options, complain, in_each_lab
from ..mpi_programs import PROGRAMS
from ..turns import alternate

ONE_THREAD = {"OMP_NUM_THREADS": "1", "OPENBLAS_NUM_THREADS": "1"}


def define(add):
    add("programs", nargs="+", choices=PROGRAMS)
    add_options(
        add,
        entrants=["sennit-mpi", "sennit-mpirun", "mpi-tcp", "mpi-ucx", "mpi-net"],
        on=["clean"],
        shapes=["4x1"],
        rounds=5,
        timeout=60,
    )


def figures_of(contender, lab, name, timeout, checksums):
    """Returns the run's figures, or none if it failed. All runs that add in one order must give one checksum."""
    program = PROGRAMS[name]()
    command = program.command(contender) + contender.flags
    began = time.monotonic()
    ending, lines, counts = lab.launch_and_count(contender, command, timeout)
    if ending != "ok":
        complain(f"{name} {contender.label}", ending, lines)
        return {}
    figures = program.figures(lines, counts["offered_packets"])
    # Where ranks share a host, the plug-in's MPI_Allreduce has an order of its own. The solver spells out its sums.
    has_own_order = contender.label.startswith("sennit") and lab.shape.slots > 1 and name in ("lammps", "gromacs")
    checksum = figures.pop("checksum", None)
    if checksums.setdefault(has_own_order, checksum) != checksum:
        sys.exit(f"mpi: {name} gave another answer over {contender.label}")
    return {"whole run, s": time.monotonic() - began, **figures} if name == "hpcc" else figures


def run(options):
    entrants = contenders.choose(options.contenders, options.build)
    for entrant in entrants:
        if not entrant.uses_mpirun:
            sys.exit(f"mpi: {entrant.label} is no MPI")
        entrant.build = entrant.build.resolve()
        entrant.variables.update(ONE_THREAD)

    def measure(lab):
        for name in options.programs:
            checksums = {}
            samples = alternate(
                entrants, options.rounds, lambda entrant: figures_of(entrant, lab, name, options.timeout, checksums)
            )
            print(
                f"\n**{name}**, {lab.network.name}, {lab.shape}\n\n"
                f"{tables.times_table(samples, entrants, options.rounds)}",
                flush=True,
            )

    with tempfile.TemporaryDirectory() as scratch, contextlib.chdir(scratch):
        in_each_lab(options, measure)
