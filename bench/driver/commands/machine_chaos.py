"""One machine's workers of `sennit chaos` on a real cluster, while somebody else crashes, pauses and cuts off machines.

Run it on every machine, and again on each that comes back. Every fourth has the direct adapter. Further options go to
the workers. Gather the results, add the faults that you made to those in them, and run `sennit chaos check`.
"""

import os
import signal
import socket
import subprocess
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

PASSES_OPTIONS_ON = True


def define(add):
    add("hosts", type=Path, help="a file with one name a line")
    add("index", type=int, help="of this machine")
    add("until", type=int, help="when to close, in Unix seconds")
    add("records", type=Path)
    add("results", type=Path)
    add("--ranks", type=int, default=8, help="on each machine (8)")
    add("--first-port", type=int, default=9000)


def run(options):
    chaos, roster = [options.build / "bin/sennit", "chaos"], options.records / "roster"
    for folder in (options.records, options.results):
        folder.mkdir(parents=True, exist_ok=True)
    roster.write_text(
        "".join(
            f"{ip}:{options.first_port + i}\n"
            for ip in map(socket.gethostbyname, options.hosts.read_text().split())
            for i in range(options.ranks)
        )
    )
    os.environ["SENNIT_PROVIDERS"] = "shm,direct" if options.index % 4 == 3 else "shm,udp"

    def work(rank):
        seconds = max(1, options.until - int(time.time()))
        with open(options.results / "statistics", "a") as statistics:
            status = subprocess.call(
                [
                    *chaos,
                    "worker",
                    f"--roster={roster}",
                    f"--seat={rank}",
                    f"--folder={options.records}",
                    f"--seconds={seconds}",
                    *options.passed_on,
                ],
                stdout=statistics,
            )
        if status not in (0, -signal.SIGKILL):
            with open(options.results / "faults", "a") as faults:
                faults.write("crash {0} {1:.6f} {1:.6f}\n".format(rank, time.time()))

    with ThreadPoolExecutor(options.ranks) as pool:
        list(pool.map(work, range(options.index * options.ranks, (options.index + 1) * options.ranks)))
    return subprocess.call([*chaos, "digest", options.records, "--into", options.results])
