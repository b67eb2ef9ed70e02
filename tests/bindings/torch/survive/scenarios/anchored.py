"""anchored.py FOLDER STEPS [FILE]: prints the weight that `train` finds before its loop. Step 3 removes the file.

Step 5 waits for the file that the variable PAUSE_UNTIL names.
"""

import os
import sys
import time
from pathlib import Path

import torch

from sennit.torch import State, survive


def train(state: State) -> str:
    found = f"begins at step {state.saved.step} with the anchor {state.weight.item()}\n"
    for step in state.steps(int(sys.argv[2]), wait=False):
        state.weight.data += 1
        if step == 3 and sys.argv[3:]:
            Path(sys.argv[3]).unlink(missing_ok=True)
        while step == 5 and not Path(os.environ.get("PAUSE_UNTIL", ".")).exists():
            time.sleep(0.01)
    return found


first = State(weight=torch.nn.Parameter(torch.zeros(())))
only_looks = sys.argv[2] == "0"
os.write(1, survive(train, first, folder=sys.argv[1], wait_for_replacements=0 if only_looks else None).encode())
