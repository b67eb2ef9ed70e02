"""PyTorch over Sennit and over gloo, in turn, on netlab. Needs root and python3-torch.

Prints microseconds for all-reduces and for a training step, and Sennit's speed against the best gloo. Results are
checked. gloo gets tuned TCP. A contender may be changed as for bench/run compare: gloo:tcp=cubic,
sennit:SENNIT_PROVIDERS=udp.
"""

from .. import tables
from ..contenders import Contender
from ..lab import BENCH, add_options, complain, in_each_lab, reports_in
from ..turns import alternate


def define(add):
    add("-c", "--contenders", nargs="+", default=["sennit", "gloo"])
    add_options(add, entrants=None, on=["clean", "lossy"], shapes=["4x1", "4x2"], rounds=3, timeout=120)
    add("--seconds", default="1", help="for each figure")
    add("--python", default="/usr/bin/python3", help="an interpreter that has torch")


def contender_for(label, build):
    backend, *changes = label.split(":")
    entrant = Contender(
        label, build, [backend], {"PYTHONPATH": "{build}/python", "OMP_NUM_THREADS": "1", "GLOO_SOCKET_IFNAME": "eth0"}
    )
    for change in changes:
        entrant.change(change)
    return entrant


def figures_of(entrant, lab, options):
    command = [options.python, BENCH / "python/torch_race.py", entrant.arguments[0], options.seconds]
    ending, lines = lab.launch_ranks(entrant, command, options.timeout)
    if ending != "ok":
        complain(entrant.label, ending, lines)
        return {}
    return reports_in(lines)[0]


def run(options):
    entrants = [contender_for(label, options.build) for label in options.contenders]

    def measure(lab):
        samples = alternate(entrants, options.rounds, lambda entrant: figures_of(entrant, lab, options))
        print(
            f"\n**{lab.network.name}**, {lab.shape}\n\n{tables.times_table(samples, entrants, options.rounds)}",
            flush=True,
        )

    in_each_lab(options, measure)
