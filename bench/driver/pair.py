"""Two processes of this machine, for the commands that need no lab."""

import os
from pathlib import Path

# Open MPI's own shared memory and TCP, UCX, and Sennit's plug-in.
OWN_SHM = "pml ob1 --mca btl self,vader"
OWN_TCP = "pml ob1 --mca btl self,tcp --mca btl_tcp_if_include lo"
UCX = "pml ucx --mca pml_ucx_tls any --mca pml_ucx_devices any"
PLUGIN = "pml cm --mca mtl ofi --mca btl self --mca opal_common_ofi_provider_include sennit"


def add_core_options(add):
    add("--cores", nargs=2, type=int, default=sorted(os.sched_getaffinity(0))[-2:])
    add("--line", nargs=2, type=float, default=[0, float("inf")], metavar="NS")


def parse_label(label, build):
    """NAME[:CHANGE...] as its name, build folder, variables and flags."""
    name, *changes = label.split(":")
    variables = dict(change.split("=", 1) for change in changes if not change.startswith("--"))
    return (
        name,
        Path(variables.pop("build", build)).resolve(),
        variables,
        [each for each in changes if each.startswith("--")],
    )


def mpirun(layer: str, prefix: Path | None = None) -> list[str]:
    """`prefix` is where Open MPI is installed, unless it is the system's."""
    launcher = ["env", f"LD_LIBRARY_PATH={prefix}/lib", f"{prefix}/bin/mpirun"] if prefix else ["mpirun"]
    return [*launcher, "--allow-run-as-root", "-n", "2", "--bind-to", "none", "--mca", *layer.split()]


def pinned(cores, rank_variable, priority=""):
    """The start of a command line that puts rank 0 on the first core and rank 1 on the second."""
    return ["sh", "-c", f'exec {priority} taskset -c $(({rank_variable} ? {cores[1]} : {cores[0]})) "$@"', "sh"]
