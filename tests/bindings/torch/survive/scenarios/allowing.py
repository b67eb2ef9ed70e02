"""allowing.py DISKS STEPS [OPTION]: counts to that step, in the folder m0, m1, ... that DISKS names for this rank."""

import os
import sys
from typing import Any

from sennit.torch import State, survive


def train(state: State) -> str:
    made = ""
    for step in state.steps(int(sys.argv[2])):
        made += f" {step}"
    return f"has made the steps{made}\n"


options: dict[str, Any] = dict.fromkeys(sys.argv[3:], True)
os.write(1, survive(train, State(), folder=f"m{sys.argv[1][int(os.environ['RANK'])]}", **options).encode())
