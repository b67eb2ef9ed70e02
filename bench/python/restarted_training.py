"""examples/python/training.py as it would be written for gloo and torchrun: every failure restarts every rank, from a
file."""

import os
import sys
from datetime import timedelta
from pathlib import Path

import torch
import torch.distributed as dist

sys.path.append(str(Path(__file__).resolve().parents[2] / "examples/python"))
import training

SAVE_EVERY = 20
# As soon as Sennit gives up on a silent peer. With gloo's default, each would cost half an hour.
TIMEOUT = timedelta(seconds=10)

steps, file = int(sys.argv[1]), Path(sys.argv[2])
torch.set_num_threads(1)
state = training.initial_state(steps)
training.say(f"process {os.getpid()} has started")
dist.init_process_group("gloo", timeout=TIMEOUT)
parts = [state.model, state.optimizer, state.schedule]
if file.exists():
    state.step, saved = torch.load(file)
    for part, values in zip(parts, saved):
        part.load_state_dict(values)
batch_for = training.batch_for


def save_and_get_batch(state):
    if dist.get_rank() == 0 and state.step % SAVE_EVERY == 0:
        torch.save((state.step, [part.state_dict() for part in parts]), file.with_suffix(".new"))
        file.with_suffix(".new").replace(file)
    return batch_for(state)


training.batch_for = save_and_get_batch
training.say(f"weights {training.train(state, steps, report_every=1)[:16]}")
