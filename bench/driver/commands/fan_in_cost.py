"""A hub's processor time for each of many small senders, at first contact and at the second. Needs root.

Prints one line for each run and contact. The first host holds the roots, and all others send.
It has the first core to itself, and the senders share the rest.
"""

import argparse
import os
from collections.abc import Callable

from .. import contenders, lab


def define(add: Callable[..., object]) -> None:
    lab.add_options(add, entrants=["sennit"], on=["clean"], rounds=3, shapes=["5x64"], timeout=120)
    add("--bytes", default="488")
    add("--atomics", action="store_true", help="add to the root's counter instead of sending")


def run(options: argparse.Namespace) -> bool:
    failures: list[str] = []
    cores = sorted(os.sched_getaffinity(0))

    def measure(hosts: lab.Lab) -> None:
        arguments = ["--per-host", str(hosts.shape.slots), "--bytes", options.bytes]
        arguments += ["--atomics"] if options.atomics else []
        for name in options.contenders * options.rounds:
            entrant = contenders.parse(name, options.build)
            commands = hosts.commands(entrant, [entrant.program("fan-in-cost"), *arguments])
            for host, command in enumerate(commands):
                command[2:2] = ["taskset", "-c", ",".join(map(str, (cores[1:] or cores) if host else cores[:1]))]
            ending, lines = hosts.launch(commands, options.timeout)
            if ending != "ok":
                failures.append(name)
                lab.complain(name, ending, lines)
            for report in lab.reports_in(lines, "contact"):
                print(hosts.shape, name, *(f"{key}={value}" for key, value in report.items()), flush=True)

    lab.in_each_lab(options, measure)
    return bool(failures)
