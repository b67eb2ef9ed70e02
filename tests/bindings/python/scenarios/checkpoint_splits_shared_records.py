"""Accounts are kept in a table and in a work list. rank.py CRASH HASH; rank 1 is killed at step 5 if CRASH is 1."""

import dataclasses
import os
import signal
import sys

import sennit


@dataclasses.dataclass
class Account:
    number: int
    balance: int = 0
    if sys.argv[2] == "1":

        def __hash__(self):
            return self.number  # So that it can be in a set.


with sennit.join(survive=True) as job:
    checkpoint = sennit.Checkpoint(job)
    while True:
        try:
            account = Account(job.rank)
            state = checkpoint.restore() or {"step": 0, "table": {"mine": account}, "work": [account]}
            for step in range(state["step"], 10):
                if (step, job.rank, job.epoch, sys.argv[1]) == (5, 1, 0, "1"):
                    os.kill(os.getpid(), signal.SIGKILL)
                for each in state["work"]:
                    each.balance += 1
                checkpoint.save(step=step + 1, table=state["table"], work=state["work"])
            job.finish()
            break
        except sennit.PeerFailed:
            job.recover()
    os.write(1, b"%d\n" % state["table"]["mine"].balance)
