"""Large sends, reads and writes between two hosts, through buffers far larger than the cache. Needs root.

The data is fresh in each pass, and every byte is checked. Contenders and networks are written as for bench/run compare.

  bench/run bulk --mebibytes 1 64 --no-spare-cores -c sennit ofi-rxm latest
"""

from .. import contenders, tables
from ..lab import add_options, complain, in_each_lab, reports_in
from ..turns import alternate


def define(add):
    entrants = ["sennit", "sennit-mpi", "mpi-tcp", "mpi-ucx", "ofi-rxm"]
    add_options(add, entrants=entrants, on=["clean"], shapes=["2x1"], rounds=3, timeout=120)
    add("--mebibytes", nargs="+", type=float, default=[1, 32], help="of each transfer (1 32)")
    add("--queues", type=int, default=16, help="of each adapter (16)")


def figures_of(entrant, lab, mebibytes, timeout):
    command = [entrant.program("bulk-sennit")] if entrant.arguments[0] == "sennit" else entrant.command()
    ending, lines = lab.launch_ranks(entrant, [*command, f"--bulk={int(mebibytes * 2**20)}"], timeout)
    if ending != "ok":
        complain(entrant.label, ending, lines)
        return {}
    return {name: value for report in reports_in(lines) for name, value in report.items()}


def run(options):
    entrants = contenders.choose(options.contenders, options.build)

    def measure(lab):
        for size in options.mebibytes:
            samples = alternate(entrants, options.rounds, lambda each: figures_of(each, lab, size, options.timeout))
            table = tables.times_table(samples, entrants, options.rounds)
            print(f"\n**{size:g} MiB**, {lab.network.name}\n\n{table}", flush=True)

    in_each_lab(options, measure, QUEUES=str(options.queues))
