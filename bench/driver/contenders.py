"""Who runs the night, and how each is configured. journal/rivals.md has the measurements behind the settings."""

import os
import sys
from dataclasses import dataclass, field
from pathlib import Path

MPI_TCP = {
    "OMPI_MCA_pml": "ob1",
    "OMPI_MCA_btl": "self,vader,tcp",
    "OMPI_MCA_osc": "pt2pt",
    "OMPI_MCA_btl_tcp_if_include": "eth0",
    "OMPI_MCA_btl_tcp_eager_limit": "1048576",
    "OMPI_MCA_btl_tcp_max_send_size": "1048576",
}
MPI_UCX = {
    "OMPI_MCA_pml": "ucx",
    "OMPI_MCA_btl": "self",
    "OMPI_MCA_osc": "ucx",
    "OMPI_MCA_opal_common_ucx_tls": "any",
    "OMPI_MCA_opal_common_ucx_devices": "any",
    "UCX_TLS": "tcp,sm,self",
    "UCX_NET_DEVICES": "eth0",
    "UCX_TCP_TX_SEG_SIZE": "256K",
    "UCX_TCP_RX_SEG_SIZE": "256K",
    "UCX_RNDV_THRESH": "inf",
}
MPI_OFI = {"OMPI_MCA_pml": "cm", "OMPI_MCA_mtl": "ofi", "OMPI_MCA_btl": "self,ofi", "OMPI_MCA_osc": "rdma"}
PLUGIN = {"FI_PROVIDER_PATH": "{build}/lib"}
# The components that `sennit mpirun` chooses in Open MPI 4. In version 5 they are those of MPI_OFI.
MPI_SENNIT = {
    **MPI_OFI,
    **PLUGIN,
    "OMPI_MCA_btl": "self",
    "OMPI_MCA_osc": "pt2pt",
    "OMPI_MCA_osc_rdma_acc_use_amo": "0",
    "OMPI_MCA_opal_common_ofi_provider_include": "sennit",
}
RXM = {"FI_TCP_IFACE": "eth0", "FI_OFI_RXM_BUFFER_SIZE": "131072"}
NET = {"FI_NET_IFACE": "eth0"}
RXD = {"FI_UDP_IFACE": "eth0"}
MPICH_OFI = {"MPIR_CVAR_CH4_NETMOD": "ofi"}
MPICH_UCX = {"MPIR_CVAR_CH4_NETMOD": "ucx", **{name: MPI_UCX[name] for name in MPI_UCX if name.startswith("UCX_")}}

# The program under BUILD/bin with its arguments, and its environment.
RECIPES = {
    "sennit": (["sennit", "night"], {}),
    "sennit-plugin": (["night-libfabric", "--provider=sennit"], PLUGIN),
    "sennit-mpi": (["night-mpi"], MPI_SENNIT),
    "sennit-mpirun": (["night-mpi"], {**MPI_SENNIT, "FI_SENNIT_COMPLETION": "inject"}),  # as with --buffered-sends
    "mpi-tcp": (["night-mpi"], MPI_TCP),
    "mpi-ucx": (["night-mpi", "--flush-fetches"], MPI_UCX),
    "mpi-net": (["night-mpi"], {**MPI_OFI, **NET, "OMPI_MCA_opal_common_ofi_provider_include": "net"}),
    "mpi-rxm": (["night-mpi"], {**MPI_SENNIT, **RXM, "OMPI_MCA_opal_common_ofi_provider_include": "tcp;ofi_rxm"}),
    "sennit-mpich": (["night-mpi"], {**MPICH_OFI, **PLUGIN, "FI_PROVIDER": "sennit"}),
    "mpich-tcp": (["night-mpi"], {**MPICH_OFI, **RXM, "FI_PROVIDER": "tcp"}),
    "mpich-rxm": (["night-mpi"], {**MPICH_OFI, **RXM, "FI_PROVIDER": "tcp;ofi_rxm"}),
    "mpich-ucx": (["night-mpi", "--flush-fetches"], MPICH_UCX),
    "ofi-rxm": (["night-libfabric", "--provider=tcp;ofi_rxm"], RXM),
    "ofi-net": (["night-libfabric", "--provider=net"], NET),
    "ofi-net-rxm": (["night-libfabric", "--provider=net;ofi_rxm"], NET),
    "ofi-rxd": (["night-libfabric", "--provider=udp;ofi_rxd"], RXD),
}
OVER_TCP = ["mpi-tcp", "mpi-ucx", "ofi-rxm", "ofi-net", "ofi-net-rxm"]
GROUPS = {"baselines": OVER_TCP, "rivals": OVER_TCP, "stock": [name + ":tcp=stock" for name in OVER_TCP]}
GROUPS["all"] = ["sennit", "sennit-plugin", *OVER_TCP, "ofi-rxd", *GROUPS["stock"]]
GROUPS["latest"] = ["mpi-tcp:latest", "mpi-ucx:latest", "mpich-tcp", "mpich-ucx", "ofi-rxm:latest"]
NAMES = [*RECIPES, *GROUPS]

# libfabric 1.17's `net` offers atomics, but implements them only under `ofi_rxm`.
WITHOUT_ATOMICS = ["ofi-net", "mpi-net"]
PATTERNS_WITH_ATOMICS = ["night", "chain"]

TCP_CHOICES = ["stock", "tuned", "cubic", "reno", "bbr"]


@dataclass(eq=False)
class Contender:
    label: str
    build: Path
    arguments: list
    variables: dict
    tcp: str = "tuned"
    flags: list = field(default_factory=list)  # those of the arguments that were given in the label
    prefix: Path | None = None  # of its MPI and libfabric, unless those are the system's

    @property
    def uses_mpich(self):
        return "mpich" in self.label.split(":")[0]

    @property
    def uses_mpirun(self):
        return self.arguments[0] == "night-mpi"

    @property
    def is_fair_baseline(self):
        """Stock TCP under loss mostly measures a 200 ms timer, so it never counts as the best baseline."""
        return not self.label.startswith("sennit") and self.tcp != "stock"

    def can_run(self, pattern):
        return pattern not in PATTERNS_WITH_ATOMICS or self.label.split(":")[0] not in WITHOUT_ATOMICS

    def program(self, name):
        if self.uses_mpich:
            name += "-mpich"
        return str(self.build.resolve() / "bin" / name)

    def command(self):
        return [self.program(self.arguments[0]), *self.arguments[1:]]

    def environment(self):
        return {name: value.replace("{build}", str(self.build.resolve())) for name, value in self.variables.items()}

    def tcp_command(self, network):
        if self.tcp == "stock":
            return ["stock-tcp"]
        return ["tune-tcp", "congctl", network.best_tcp if self.tcp == "tuned" else self.tcp]

    def take_from(self, variable):
        if not os.environ.get(variable):
            sys.exit(f"bench/run: '{self.label}' needs {variable}, the folder in which that MPI is installed")
        self.prefix = Path(os.environ[variable]).resolve()
        self.variables["LD_LIBRARY_PATH"] = str(self.prefix / "lib")

    def change(self, text):
        name, _, value = text.partition("=")
        if text.startswith("--"):
            self.arguments.append(text)
            self.flags.append(text)
        elif text == "latest":
            self.take_from("OPEN_MPI_5")
            if self.variables.get("OMPI_MCA_osc") == "pt2pt":  # Open MPI 5 has dropped it.
                self.variables["OMPI_MCA_osc"] = "rdma"
                if "OMPI_MCA_mtl" in self.variables:
                    self.variables.update(MPI_OFI)
        elif name == "build":
            self.build = Path(value)
        elif name == "tcp" and value in TCP_CHOICES:
            self.tcp = value
        elif name.isupper() or name.startswith("OMPI_"):
            self.variables[name] = value
        else:
            sys.exit(f"bench/run: cannot make sense of '{text}' in '{self.label}'")


def parse(label, build):
    name, *changes = label.split(":")
    if name not in RECIPES:
        sys.exit(f"bench/run: no contender '{name}'; there are {', '.join(NAMES)}")
    arguments, variables = RECIPES[name]
    contender = Contender(label, build, list(arguments), dict(variables))
    if contender.uses_mpich:
        contender.take_from("MPICH")
    for change in changes:
        contender.change(change)
    if not Path(contender.command()[0]).exists():
        sys.exit(
            f"bench/run: {contender.command()[0]} is not built; `packaging/install-packages bench` has what it needs"
        )
    return contender


def choose(labels, build):
    return [parse(member, build) for label in labels for member in GROUPS.get(label, [label])]
