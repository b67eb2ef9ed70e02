"""Instructions and system calls for one small send and its receive, by layer, and for one poll that finds nothing.

Two processes play ping-pong in lock step under callgrind, on a made-up clock (baselines/pair_steps.cpp), so the figures
do not depend on the machine's load. They count user space on both sides, from posting to completion. Code that was
inlined from the standard library or src/base counts for the layer around it. Build with SENNIT_LTO=ON, the default.

  bench/run instructions
  bench/run instructions -c shm --functions 20 --lines 40
  bench/run instructions -c mpi-udp mpi-udp:FI_SENNIT_COMPLETION=inject mpi-udp:build=../old/build --size 1024
"""

import os
import re
import subprocess
import tempfile
from collections import Counter, namedtuple
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from ..pair import OWN_SHM, OWN_TCP, PLUGIN, mpirun, parse_label
from ..tables import table

# `turn_ns` is what one message takes at full speed, roughly.
Case = namedtuple("Case", "interface layer providers turn_ns")
CASES = {
    "shm": Case("sennit", OWN_SHM, "shm,udp", 200),  # MPI only starts it.
    "udp": Case("sennit", OWN_SHM, "udp", 4000),
    "mpi-shm": Case("mpi", PLUGIN, "shm,udp", 200),
    "mpi-udp": Case("mpi", PLUGIN, "udp", 4000),
    "mpi-own-shm": Case("mpi", OWN_SHM, "", 200),
    "mpi-own-tcp": Case("mpi", OWN_TCP, "", 4000),
}
FOLDERS = {
    "reliability": "src/(reliable|paths|wire)",
    "udp": "src/providers/(?!shm)",
    "shm": "src/providers/shm",
    "messaging": "src/messaging",
    "fabric": "src/(fabric|observe)",
    "plug-in": "bindings/libfabric/",
    "program": "bench/",
}
LAYERS = [*FOLDERS, "Open MPI", "other"]
TURNS = 2000


def layer_of_file(path):
    return next((layer for layer, folder in FOLDERS.items() if re.search("/" + folder, path)), None)


def layer_of_object(path):
    return "Open MPI" if re.search("libmpi|libopen-|openmpi|libmca", path) else "other"


class Profile:
    """The sum of some of callgrind's files."""

    def __init__(self, paths, count):
        self.layers, self.functions, self.lines = Counter(), Counter(), Counter()
        self.system_calls = self.clock_readings = 0
        for path in paths:
            self.read(path, 1 / count)

    def read(self, path, weight):
        names, in_call, clock = {}, False, {}
        layer = source = ""
        for line in path.read_text().splitlines():
            if line.startswith("0x"):
                address, number, instructions, system_calls, *_ = [*line.split(), 0, 0]
                if not in_call:
                    for counter, key in (
                        (self.layers, layer),
                        (self.functions, names["fn"][:110]),
                        (self.lines, f"{Path(source).name}:{number}"),
                    ):
                        counter[key] += int(instructions) * weight
                    if names["fn"] == "clock_gettime":
                        clock[int(address, 16)] = int(instructions)
                elif names["cfn"] == "counted":  # Callgrind also counts the system calls that are made outside it.
                    self.system_calls += int(system_calls) * weight
                in_call = False
            elif "=" in line:
                key, value = line.split("=", 1)
                names[key] = value
                if key == "fn":
                    source = names["fl"]
                    layer = layer_of_file(source) or layer_of_object(names["ob"])
                elif key in ("fi", "fe"):
                    source = value
                    layer = layer_of_file(source) or layer
                elif key == "calls":
                    in_call = True
        self.clock_readings += clock[min(clock)] * weight if clock else 0


def measure(contender, options):
    """The profiles of a message and of an empty poll."""
    name, build, variables, _ = parse_label(contender, options.build)
    case, libraries = CASES[name], str(build / "lib")
    variables |= {"FI_PROVIDER_PATH": libraries, "LD_LIBRARY_PATH": libraries, "SENNIT_PROVIDERS": case.providers}
    with tempfile.TemporaryDirectory() as folder:
        callgrind = (
            "valgrind -q --tool=callgrind --toggle-collect=counted --dump-after=end_of_part --dump-instr=yes "
            "--collect-systime=yes --compress-strings=no --compress-pos=no --fair-sched=yes "
            f"--callgrind-out-file={folder}/%p"
        )
        job = subprocess.run(
            [
                "timeout",
                "100",
                *mpirun(case.layer),
                *callgrind.split(),
                options.build / "bin/pair-steps",
                case.interface,
                *map(str, (options.size, TURNS, case.turn_ns)),
            ],
            env=os.environ | variables,
            text=True,
            capture_output=True,
        )
        if job.returncode != 0:
            raise SystemExit(f"{contender} failed:\n{job.stdout}{job.stderr}")
        return Profile(Path(folder).glob("*.1"), 2 * TURNS), Profile(Path(folder).glob("*.2"), TURNS)


def report(title, profiles, options):
    rows = [
        [
            name,
            f"{profile.layers.total():.0f}",
            *(f"{profile.layers[layer]:.0f}" for layer in LAYERS),
            f"{profile.system_calls:.2f}",
            f"{profile.clock_readings:.2f}",
        ]
        for name, profile in profiles.items()
    ]
    print(table([title, "instructions", *LAYERS, "system calls", "clock readings"], rows), end="\n\n")
    for name, profile in profiles.items():
        for largest in (profile.functions.most_common(options.functions), profile.lines.most_common(options.lines)):
            if largest:
                print(f"{title}, {name}:", *(f"{count:7.0f} {where}" for where, count in largest), "", sep="\n")


def define(add):
    add(
        "-c",
        "--contenders",
        nargs="+",
        default=list(CASES),
        help=f"NAME, or NAME:CHANGE:CHANGE..., of {', '.join(CASES)}",
    )
    add("--size", type=int, default=8, help="in bytes, up to the 2,048 that Open MPI sends without waiting")
    add("--functions", type=int, default=0, metavar="N", help="also list the N largest functions")
    add("--lines", type=int, default=0, metavar="N", help="also list the N largest source lines")


def run(options):
    with ThreadPoolExecutor(3) as pool:
        results = dict(zip(options.contenders, pool.map(lambda name: measure(name, options), options.contenders)))
    for part, title in enumerate(["a send and its receive", "an empty poll"]):
        report(title, {name: profiles[part] for name, profiles in results.items()}, options)
