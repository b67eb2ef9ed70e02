"""The programs of bench/run mpi. Each prepares the current folder, gives its command, and turns its output into
figures.

The figures are times, so less is better. A figure named `checksum` must be the same in every run.
"""

import hashlib
import re
import subprocess
from pathlib import Path

from .contenders import Contender
from .lab import reports_in


class Solver:
    def command(self, contender):
        return [contender.program("mpi-solver")]

    def figures(self, lines, packets):
        report = reports_in(lines)[0]
        figures = {"iteration, us": report["iteration_us"], "checksum": report["checksum"]}
        if report["remote_messages"]:
            figures["packets a message"] = packets / report["remote_messages"]
        return figures


class Collectives:
    def command(self, contender):
        return [contender.program("mpi-collectives")]

    def figures(self, lines, packets):
        return reports_in(lines)[0]


class Stencil(Collectives):
    def command(self, contender):
        return [contender.program("mpi-stencil")]


class Accumulate(Collectives):
    def command(self, contender):
        return [contender.program("mpi-accumulate")]


class Exchanges(Collectives):
    def command(self, contender: Contender) -> list[str]:
        return [contender.program("mpi-exchanges")]


class Lammps:
    """4,000 atoms melt for 1,000 steps. The system is chaotic, so one wrong bit would show in the 15 digits printed."""

    def command(self, contender):
        example = Path("/usr/share/lammps/examples/melt/in.melt").read_text()
        Path("in.melt").write_text(re.sub(r"(?m)^run.*", "thermo_modify format float %.15g\nrun 1000", example))
        return ["lmp", "-in", "in.melt", "-log", "none"]

    def figures(self, lines, packets):
        results, seconds = re.search(r"(?ms)^ *Step(.*)^Loop time of (\S+)", "\n".join(lines)).groups()
        return {"loop, s": float(seconds), "checksum": hashlib.md5(results.encode()).hexdigest()}


class Gromacs:
    """A box of 2,165 water molecules with particle-mesh Ewald, for 1,000 steps, in GROMACS's reproducible mode."""

    PARAMETERS = (
        "integrator = md\ndt = 0.002\nnsteps = 1000\ncoulombtype = PME\nrcoulomb = 0.9\nrvdw = 0.9\n"
        "gen-vel = yes\ngen-seed = 1\nconstraints = h-bonds\n"
    )
    TOPOLOGY = '#include "oplsaa.ff/forcefield.itp"\n#include "oplsaa.ff/spce.itp"\n[ system ]\nwater\n[ molecules ]\n'

    def command(self, contender):
        if not Path("water.tpr").exists():
            Path("water.mdp").write_text(self.PARAMETERS)
            Path("water.top").write_text(self.TOPOLOGY)
            for words in (
                "solvate -cs spc216.gro -box 4 -o water.gro -p water.top",
                "grompp -f water.mdp -c water.gro -p water.top -o water.tpr -maxwarn 2",
            ):
                subprocess.run(["gmx", *words.split()], check=True, capture_output=True)
        return "gmx_mpi -nobackup mdrun -s water.tpr -deffnm run -ntomp 1 -npme 0 -pin off -reprod".split()

    def figures(self, lines, packets):
        seconds = re.search(r"Time: +\S+ +(\S+)", "\n".join(lines))[1]
        return {"wall, s": float(seconds), "checksum": hashlib.md5(Path("run.gro").read_bytes()).hexdigest()}


class Hpcc:
    """Debian's example input, which needs 4 ranks or more."""

    def command(self, contender):
        Path("hpccinf.txt").write_bytes(Path("/usr/share/doc/hpcc/examples/_hpccinf.txt").read_bytes())
        Path("hpccoutf.txt").unlink(missing_ok=True)
        return ["hpcc"]

    def figures(self, lines, packets):
        summary = dict(re.findall(r"(?m)^(\w+)=(\S+)$", Path("hpccoutf.txt").read_text()))
        if summary["Success"] != "1":
            raise ValueError("hpcc reports an error")
        return {
            "HPL, s": float(summary["HPL_time"]),
            "random access, ns an update": 1 / float(summary["MPIRandomAccess_GUPs"]),
            "random ring, us": float(summary["RandomlyOrderedRingLatency_usec"]),
        }


PROGRAMS = {
    "solver": Solver,
    "stencil": Stencil,
    "collectives": Collectives,
    "accumulate": Accumulate,
    "exchanges": Exchanges,
    "lammps": Lammps,
    "gromacs": Gromacs,
    "hpcc": Hpcc,
}
