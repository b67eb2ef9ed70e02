"""The trials that are each a load of load.py, with 60 faults."""

import os
import random
from unittest import mock

from trials import load

BINDINGS = "--bindings cpp c cpp python cpp libfabric"
OF_HOSTS = f"--calm --largest {24 << 20} --kinds kill close pause cut-host cut-two-hosts one-way apart blackhole loss"
ON_LANES = f"--hosts 2 --per-host 1 --faults 20 --gap 4 --network clean --largest {24 << 20} --calm --rate 5000"
ON_LANES += " --count bytes_on_lanes bytes_by_workers"


def run(folder: str, seed: int, options: str, encrypts: bool = True) -> None:
    with mock.patch.dict(os.environ, SENNIT_ENCRYPT=str(int(encrypts))):
        load.record(load.parse(["--folder", folder, *f"--seed {seed} --faults 60 --rate 500 {options}".split()]))


def workers(folder: str, seed: int) -> None:
    """Workers in C++ suffer the faults of single processes, amid late, repeated and damaged packets."""
    run(folder, seed, "", encrypts=seed % 2 == 1)


def bindings(folder: str, seed: int) -> None:
    """Workers of all four interfaces talk to each other."""
    run(folder, seed, f"{BINDINGS} --network clean {OF_HOSTS} cut-in", encrypts=False)


def sealed_bindings(folder: str, seed: int) -> None:
    """The same with encryption."""
    run(folder, seed, f"{BINDINGS} --hosts 3 {OF_HOSTS} cut-in")


def loners(folder: str, seed: int) -> None:
    """Faults come quickly, and no worker has a neighbour to prove its exit."""
    run(
        folder,
        seed,
        f"--bindings cpp libfabric c --per-host 1 --gap 2 --network clean {OF_HOSTS} cut-in",
        encrypts=False,
    )


def unlaunched(folder: str, seed: int) -> None:
    """A surviving job that has no launcher."""
    run(folder, seed, f"--workload job --hosts 5 --gap 5 --network clean {OF_HOSTS} cut-in", encrypts=False)


def sealed_unlaunched(folder: str, seed: int) -> None:
    """The same with encryption."""
    run(folder, seed, f"--workload job --gap 5 --network clean {OF_HOSTS} cut-in")


def hub(folder: str, seed: int) -> None:
    """A hub and its 1,920 peers wait for each other."""
    run(folder, seed, f"--workload crowd --per-host 4 --gap 30 --network clean {OF_HOSTS}", encrypts=False)


def blocked_hub(folder: str, seed: int) -> None:
    """The hub's port alone is blocked, while its neighbours answer for its machine."""
    draw = random.Random(seed)
    kinds = draw.sample(["cut", "cut-in", "cut-out", "narrower", "pause"] * 2, 10)
    script = " ".join(f"0:{kind}:{draw.uniform(4, 8)}:{draw.choice([4.8, 4.8, 12])}" for kind in kinds)
    run(folder, seed, f"--workload crowd --per-host 4 --network clean --calm --script {script}", encrypts=False)


def lane_workers(folder: str, seed: int) -> None:
    """Two workers with cores to spare move up to 24 MiB at a time by lanes. Run it alone."""
    run(folder, seed, ON_LANES, encrypts=seed % 2 == 1)


def sealed_lane_workers(folder: str, seed: int) -> None:
    """The same with encryption at every seed. Neither worker uses `direct`, so both also receive by lanes."""
    with mock.patch.dict(os.environ, SENNIT_PROVIDERS="shm,udp"):
        run(folder, seed, ON_LANES)


TRIALS = [unlaunched, sealed_unlaunched, hub, blocked_hub, workers, bindings, sealed_bindings, loners]
TRIALS += [lane_workers, sealed_lane_workers]
