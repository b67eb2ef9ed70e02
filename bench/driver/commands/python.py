"""A ping-pong of 1 MiB from Python and from C++, in turn, on each provider."""

import os
import subprocess
from statistics import median

from ..lab import BENCH
from ..tables import spread_of
from ..turns import alternate


def define(add):
    add("runs", type=int, nargs="?", default=9)


def run(options):
    programs = {"C++": [options.build / "bin/pingpong"], "Python": ["/usr/bin/python3", BENCH / "python/pingpong.py"]}
    os.environ.update(PYTHONPATH=str(options.build / "python"), OPENBLAS_NUM_THREADS="1")
    for provider, rounds in (("shm", "4000"), ("udp", "1000")):
        launch = [options.build / "bin/sennit", "run", "-n", "2", "--providers", provider, "--"]
        rates = alternate(
            list(programs),
            options.runs,
            lambda language: {"rate": float(subprocess.check_output([*launch, *programs[language], rounds]))},
        )["rate"]
        for language in programs:
            print(f"{provider} {language:6} {spread_of(rates[language])} GB/s")
        print(f"{provider} Python / C++ = {median(rates['Python']) / median(rates['C++']):.0%}")
