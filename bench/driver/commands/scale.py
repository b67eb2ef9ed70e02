"""The three failures of scale between real processes, on netlab. Needs root.

  bench/run scale                    every scenario at full size: 1,008 processes, 8,000 endpoints, 40 and 80 GB
  bench/run scale --small incast     a tenth of the size, or less

Prints a Markdown table for each run. docs/internals/scale.md says what each shows.
"""

import sys

from .. import contenders, networks, tables
from ..lab import Lab, Shape, reports_in

TIMEOUT_S = 900
STOCK_BUFFER = "SENNIT_SOCKET_BYTES=208K"


def text(value):
    return f"{value:.3f}" if isinstance(value, float) else str(value)


def show(title, lines):
    """Returns whether there was a report."""
    reports = reports_in(lines, "test")
    print(f"\n**{title}**", *(line for line in lines[:8] if not line.startswith("{")), sep="\n")
    for report in reports:
        rows = report.pop("rows")
        print(*(f"{name}={text(value)}" for name, value in report.items()), end="\n\n")
        print(tables.table(list(rows[0]), [[text(value) for value in row.values()] for row in rows]), flush=True)
    return bool(reports)


class Scenarios:
    def __init__(self, build, small, realtime):
        self.build, self.small, self.failures = build, small, 0
        self.priority = ["chrt", "-f", "1"] if realtime else []

    def lab(self, hosts, slots, network):
        return Lab(Shape(hosts, slots), networks.named(network), self.build)

    def run(self, lab, words, *changes, on_first_host=()):
        """Runs `sennit bench WORDS`, on host 0 through `env ON_FIRST_HOST`. Changes are as for bench/run compare."""
        contender = contenders.parse(":".join(["sennit", *changes]), self.build)
        command = [contender.program("sennit"), "bench", *words.split(), "--json"]
        title = " ".join([f"{lab.network.name} {lab.shape}:", *changes, words])
        if on_first_host:
            prefix = " ".join(on_first_host)
            command = ["sh", "-c", f'[ $(hostname) != h0 ] || exec env {prefix} "$@"; exec "$@"', "sh", *command]
            title += f", with {prefix} at the receiver"
        ending, lines = lab.launch_ranks(contender, command, TIMEOUT_S)
        self.failures += not show(title, lines) or ending != "ok"

    def peers(self):
        for network in ("wire", "lossy"):
            with self.lab(33, 1, network) as lab:
                self.run(lab, f"peers --endpoints {25 if self.small else 250}")

    def incast(self):
        hosts, senders = (13, 99) if self.small else (125, 999)
        words = f"incast --senders {senders}"
        with self.lab(hosts + 1, 8, "shallow") as lab:
            for variables in ([], [STOCK_BUFFER], ["SENNIT_PROVIDERS=shm,direct"]):
                self.run(lab, words, on_first_host=variables + self.priority)
            for congestion_control in ("cubic", "bbr"):
                self.run(lab, words + " --tcp", f"tcp={congestion_control}", on_first_host=self.priority)
            for variant in (" --receivers 8", " --first-contact", " --first-contact --tcp"):
                self.run(lab, words + variant, on_first_host=self.priority)

    def sharing(self):
        """Hosts 1 and 2 send to host 0, one by Sennit and one by CUBIC. Each counts the frames that it sends while both
        run, and so also the few that the switch then drops."""
        sennit = str(self.build / "bin/sennit")
        meter = """sent() { cat /sys/class/net/eth0/statistics/tx_bytes; }
                   sleep 2; before=$(sent); sleep 4; echo share $(hostname) $(($(sent) - before))"""
        commands = [["on", host, "sh", "-c", meter] for host in "12"]
        for host, over in (("1", []), ("2", ["--tcp"])):
            bench = [sennit, "bench", "incast", "--sizes=1M", "--volume=768M", "--rounds=1", *over]
            commands += [
                [
                    "on",
                    place,
                    sennit,
                    "run",
                    "-n",
                    "2",
                    "--name=bench",
                    "--nodes",
                    "2",
                    "--node-rank",
                    str(rank),
                    "--root",
                    f"h0:700{host}",
                    "--",
                    *bench,
                ]
                for rank, place in enumerate(("0", host))
            ]
        rows = []
        for queue in ("128kb", "512kb", "2mb"):
            with Lab(Shape(3, 1), networks.named("shallow"), self.build, QUEUE=queue) as lab:
                lab.launch([["tune-tcp", "congctl", "cubic"]], TIMEOUT_S)
                ending, lines = lab.launch(commands, TIMEOUT_S)
            self.failures += ending != "ok"
            sent = dict(line.split()[1:] for line in lines if line.startswith("share"))
            rows.append([queue, *(f"{int(sent[host]) * 8 / 4 / 1e9:.0%}" for host in ("h1", "h2"))])
        print("\n**Shares of a 1 Gbit/s port**\n\n" + tables.table(["queue", "Sennit", "CUBIC"], rows), flush=True)

    def flood(self):
        senders, scale, pause = (10, 100, 3) if self.small else (100, 1, 30)
        for shape in ((senders + 1, 1), (1, senders + 1)):
            with self.lab(*shape, "clean") as lab:
                for messages, size in ((10_000_000, "4K"), (10_000, "8M")):
                    self.run(lab, f"flood --messages {messages // scale} --size {size} --pause {pause}")


NAMES = ["peers", "incast", "sharing", "flood"]


def define(add):
    add("scenarios", nargs="*", default=NAMES, help=", ".join(NAMES))
    add("--small", action="store_true")
    add("--realtime", action="store_true", help="on a busy machine: never keep an incast's receiver waiting for a core")


def run(options):
    if unknown := set(options.scenarios) - set(NAMES):
        sys.exit(f"scale: no scenario {unknown.pop()}")
    scenarios = Scenarios(options.build, options.small, options.realtime)
    for name in options.scenarios:
        getattr(scenarios, name)()
    return scenarios.failures > 0
