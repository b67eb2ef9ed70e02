"""What befalls each worker of a load, in order. It depends on the options alone."""

import argparse
import dataclasses
from collections.abc import Iterator

MILLISECOND, SECOND = 10**6, 10**9
# Every fourth worker is never ended, so that some incarnations see hundreds of others come and go.
SURVIVOR_EVERY = 4
WEIGHTS = {
    "kill": 6,
    "close": 1,
    "pause": 3,
    "cut": 2,
    "cut-out": 1,
    "cut-in": 1,
    "narrow": 1,
    "narrower": 1,
    "loss": 1,
    "storm": 1,
}
ONLY_IF_NAMED = ["cut-host", "cut-two-hosts", "one-way", "blackhole", "apart", "unplug", "unplug-second"]
KINDS = [*WEIGHTS, *ONLY_IF_NAMED]


def mt19937_64(seed: int) -> Iterator[int]:
    """C++'s `std::mt19937_64`, which neither Python nor NumPy has. The seeds in the tests and the journal are its
    seeds."""
    state = [seed % 2**64]
    for i in range(1, 312):
        state.append((6364136223846793005 * (state[-1] ^ state[-1] >> 62) + i) % 2**64)
    while True:
        for i in range(312):
            mixed = state[i] >> 31 << 31 | state[(i + 1) % 312] % 2**31
            word = state[i] = state[(i + 156) % 312] ^ mixed >> 1 ^ mixed % 2 * 0xB5026F5AA96619E9
            word ^= word >> 29 & 0x5555555555555555
            word ^= word << 17 & 0x71D67FFFEDA60000
            word ^= word << 37 & 0xFFF7EEE000000000
            yield word ^ word >> 43


class Dice:
    def __init__(self, seed: int, stream: int) -> None:
        self.words = mt19937_64(seed * 1_000_003 + stream)

    def below(self, limit: int) -> int:
        return next(self.words) % limit

    def between(self, least: int, most: int) -> int:
        return least + self.below(most - least + 1)

    def one_in(self, odds: int) -> bool:
        return self.below(odds) == 0


@dataclasses.dataclass
class Blow:
    """One fault, and the wait before it, in seconds. The length of a kill or a close is the time until the restart."""

    worker: int
    kind: str
    wait: float
    length: float
    new_address: bool = False
    clock_set_back: bool = False


def parse_blow(text: str) -> Blow:
    try:
        worker, kind, wait, length = text.split(":")
        return Blow(int(worker), KINDS[KINDS.index(kind)], float(wait), float(length))
    except ValueError:
        raise argparse.ArgumentTypeError(f"'{text}' is not WORKER:KIND:WAIT:LENGTH, as in 0:kill:3:6") from None


def ends_incarnation(kind: str) -> bool:
    return kind in ("kill", "close")


def menu(kinds: list[str], is_survivor: bool) -> list[str]:
    wanted = kinds or [kind for kind in WEIGHTS if not (is_survivor and ends_incarnation(kind))]
    return [kind for kind in KINDS if kind in wanted for _ in range(WEIGHTS.get(kind, 1))]


def draw_length(dice: Dice, kind: str) -> int:
    """Just short of what must fail nothing, about the deadline, and well beyond it."""
    draw = dice.below(100)
    if ends_incarnation(kind) and draw < 25:
        return 0
    least, most = (
        (10, 3000) if draw < 45 else (4000, 4900) if draw < 65 else (5000, 10_000) if draw < 78 else (11_000, 14_000)
    )
    return dice.between(least * MILLISECOND, most * MILLISECOND)


def schedule_for(options: argparse.Namespace, worker: int) -> list[Blow]:
    if options.script:
        return [blow for blow in options.script if blow.worker == worker]
    dice, gap, workers = Dice(options.seed, 1 + worker), int(options.gap * SECOND), options.hosts * options.per_host
    choices = menu(options.kinds, worker % SURVIVOR_EVERY == SURVIVOR_EVERY - 1)
    blows: list[Blow] = []
    for _ in range(worker, options.faults, workers):
        kind = choices[dice.below(len(choices))]
        # Some blows fall on an incarnation that is still opening its sessions, or on a path that is still healing.
        at_once = blows and dice.one_in(8)
        wait = dice.between(0, 200 * MILLISECOND) if at_once else dice.between(gap // 2, 3 * gap // 2)
        blows.append(
            Blow(worker, kind, wait / SECOND, draw_length(dice, kind) / SECOND, dice.one_in(4), dice.one_in(2))
        )
    return blows
