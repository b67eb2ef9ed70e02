"""A rank dies before the first state has been passed on, and the job shrinks. Nobody may train from a lesser state."""

import os
import signal
import sys

import torch
import torch.distributed as dist

import sennit.torch
from sennit.torch._first_state import FirstState

# Which rank dies, and when; the ranks that have loaded a file, and its step.
victim, moment, loaders, step = sys.argv[1:]
rank = os.environ["RANK"]
choose_leader = FirstState._choose_leader


def choose_leader_and_die(sharing):
    FirstState._choose_leader = choose_leader
    if moment == "announced":
        choose_leader(sharing)
        sharing._job.barrier()  # Every rank has heard the steps.
    if rank == victim:
        os.kill(os.getpid(), signal.SIGKILL)
    sharing._job.barrier()


FirstState._choose_leader = choose_leader_and_die
state = sennit.torch.State(weight=torch.zeros(1))
if rank in loaders:
    state.weight += 42
    state.step = int(step)
try:
    outcome = sennit.torch.survive(
        lambda state: (dist.barrier(), state.first.weight.item())[1], state, wait_for_replacements=0
    )
except sennit.Error as error:
    outcome = error
sys.stdout.write(f"outcome: {outcome}\n")
