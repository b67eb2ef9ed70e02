"""anchored.py FOLDER STEPS [FILE]: prints the weight that `train` finds before its loop. Step 3 removes the file."""

import os
import sys
from pathlib import Path

import torch

from sennit.torch import State, survive


def train(state: State) -> str:
    found = f"begins at step {state.step} with the anchor {state.weight.item()}\n"
    for step in state.steps(int(sys.argv[2]), wait=False):
        state.weight.data += 1
        if step == 3 and sys.argv[3:]:
            Path(sys.argv[3]).unlink(missing_ok=True)
    return found


os.write(1, survive(train, State(weight=torch.nn.Parameter(torch.zeros(()))), folder=sys.argv[1]).encode())
