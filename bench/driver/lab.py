"""A netlab of our own, and jobs in it."""

import itertools
import json
import os
import secrets
import signal
import subprocess
import sys
import tempfile
import time
from pathlib import Path
from typing import NamedTuple

from . import contenders, networks

BENCH = Path(__file__).resolve().parents[1]
NETLAB = str(BENCH / "netlab")


class Shape(NamedTuple):
    hosts: int
    slots: int

    @staticmethod
    def parse(text):
        return Shape(*map(int, text.split("x")))

    def __str__(self):
        return f"{self.hosts}x{self.slots}"


def add_options(add, *, entrants, on, rounds, shapes=None, timeout=None):
    """The options that commands in a lab share, with this command's defaults."""
    if entrants:
        add("-c", "--contenders", nargs="+", default=entrants, help=", ".join(contenders.NAMES))
    add("-n", "--networks", nargs="+", default=on, help=", ".join(networks.NAMES))
    add("-r", "--rounds", type=int, default=rounds)
    if shapes:
        add(
            "-s",
            "--shapes",
            nargs="+",
            type=Shape.parse,
            default=[Shape.parse(shape) for shape in shapes],
            help=f"hosts x ranks on each ({' '.join(shapes)})",
        )
        add("--no-spare-cores", action="store_true", help="confine each job to as many cores as it has ranks")
    if timeout:
        add("--timeout", type=float, default=timeout, help=f"seconds for one run ({timeout})")


def in_each_lab(options, measure, **netlab_variables):
    """Calls `measure(lab)` for each shape and network of the options."""
    cores = sorted(os.sched_getaffinity(0))
    for shape, network in itertools.product(options.shapes, networks.choose(options.networks)):
        if options.no_spare_cores:
            os.sched_setaffinity(0, cores[: shape.hosts * shape.slots])
        with Lab(shape, network, options.build, **netlab_variables) as lab:
            measure(lab)


def reports_in(lines, first_key=""):
    """The objects of JSON among what a job printed, whose first key starts so."""
    return [json.loads(line) for line in lines if line.startswith('{"' + first_key)]


def complain(who, ending, lines):
    print(f"{who}: {ending}", *lines[-8:], sep="\n    ", file=sys.stderr)


class Lab:
    def __init__(self, shape, network, build, **netlab_variables):
        self.shape, self.network = shape, network
        self._ports = itertools.count(7000)
        self._counts_after_launch = {}
        self._environment = {
            **os.environ,
            **({"MTU": str(network.mtu)} if network.mtu else {}),
            **({"SENNIT_PROVIDERS": network.providers} if network.providers else {}),
            **netlab_variables,
            "NETLAB": f"bench{os.getpid()}",
            "SLOTS": str(shape.slots),
            "DELAY_LINE": str(build.resolve() / "bin/delay-line"),
            "SENNIT_KEY": secrets.token_hex(16),
        }

    def __enter__(self):
        try:
            self.netlab("up", str(self.shape.hosts), self.network.profile)
            if self.network.fault:
                self.netlab(*self.network.fault)
        except BaseException:
            self.netlab("down")
            raise
        return self

    def __exit__(self, *_):
        self.netlab("down")

    def run(self, contender, night_arguments, timeout):
        """Returns the night's report, the switch's counts, and an `outcome`: ok, wrong, timeout or crash."""
        ending, lines, result = self.launch_and_count(contender, contender.command() + night_arguments, timeout)

        # A run that has reported has its time, even if it then trips over its own shutdown.
        reports = reports_in(lines, "library")
        if reports:
            return {"outcome": "wrong" if reports[0]["wrong"] else "ok", "ending": ending, **reports[0], **result}
        return {
            "outcome": "timeout" if ending == "timeout" else "crash",
            "timeout_s": timeout,
            "log": lines[:8],
            **result,
        }

    def launch_and_count(self, contender, command, timeout):
        """As `launch_ranks`, and also returns what the switch counted meanwhile."""
        before = self._switch_counts()
        ending, lines = self.launch_ranks(contender, command, timeout)
        return ending, lines, {name: count - before[name] for name, count in self._counts_after_launch.items()}

    def launch_ranks(self, contender, command, timeout):
        """Runs a command as every rank, with the contender's launcher, variables and TCP. Returns as `launch`."""
        self.netlab(*contender.tcp_command(self.network))
        return self.launch(self.commands(contender, command), timeout)

    def launch(self, netlab_commands, timeout):
        """Runs the commands at once. Returns how they ended (ok, timeout or crash), and the lines that they printed."""
        with tempfile.TemporaryFile("w+", errors="replace") as log:
            ending = self._await(netlab_commands, log, timeout)
            log.seek(0)
            lines = log.read().splitlines()
        self._counts_after_launch = self._switch_counts()
        if ending != "ok":
            self.__exit__()  # the one sure way to end whatever is left
            self.__enter__()
        return ending, lines

    def address(self, host):
        return self.netlab("addr", str(host)).strip()

    def netlab(self, *arguments):
        """Runs a netlab command, such as `cut 0 1`, also while a job runs. Returns its output."""
        return subprocess.run(
            [NETLAB, *map(str, arguments)], env=self._environment, check=True, text=True, stdout=subprocess.PIPE
        ).stdout

    def start(self, netlab_command, **how):
        return subprocess.Popen(
            [NETLAB, *map(str, netlab_command)], env=self._environment, stdin=subprocess.DEVNULL, **how
        )

    def bytes_sent(self, host, rail=0):
        counts = next(
            line for line in Path(f"/proc/{self._pid(host)}/net/dev").read_text().splitlines() if f"eth{rail}:" in line
        )
        return int(counts.split(":")[1].split()[8])

    def in_network_of(self, host):
        """A prefix for a command that is to use a host's network, and yet be our own child."""
        return ["nsenter", "--target", self._pid(host), "--net", "--"]

    def commands(self, contender, command):
        """The netlab commands that start a job."""
        ranks = str(self.shape.hosts * self.shape.slots)
        variables = [f"{name}={value}" for name, value in contender.environment().items()]
        if contender.uses_mpich:
            return [["mpich", contender.prefix, "-np", ranks, "env", *variables, *command]]
        if contender.uses_mpirun:
            launcher = ["open-mpi-5", contender.prefix] if contender.prefix else ["mpirun"]
            return [[*launcher, "-np", ranks, *(word for each in variables for word in ("-x", each)), *command]]
        job = ["-n", ranks, "--nodes", str(self.shape.hosts), "--root", f"h0:{next(self._ports)}", "--grace", "1"]
        # The launcher holds the rendezvous, which must agree with the ranks about encryption and about TCP.
        launcher = [
            "env",
            "SENNIT_JOB_NAME=bench",
            *(each for each in variables if each.startswith(("SENNIT_ENCRYPT=", "SENNIT_PROVIDERS="))),
            contender.program("sennit"),
        ]
        return [
            ["on", str(host), *launcher, "run", *job, "--node-rank", str(host), "--", "env", *variables, *command]
            for host in range(self.shape.hosts)
        ]

    def _pid(self, host):
        return Path(f"/run/netlab/{self._environment['NETLAB']}/h{host}.pid").read_text().strip()

    def _await(self, netlab_commands, log, timeout):
        launchers = [self.start(command, stdout=log, stderr=log, start_new_session=True) for command in netlab_commands]
        try:
            deadline = time.monotonic() + timeout
            while time.monotonic() < deadline:
                statuses = [launcher.poll() for launcher in launchers]
                if any(statuses):
                    return "crash"
                if None not in statuses:
                    return "ok"
                time.sleep(0.02)
            return "timeout"
        finally:
            for launcher in launchers:
                if launcher.poll() is None:
                    os.killpg(launcher.pid, signal.SIGKILL)
                    launcher.wait()

    def _switch_counts(self):
        return {name: int(count) for name, count in (pair.split("=") for pair in self.netlab("stats").split())}
