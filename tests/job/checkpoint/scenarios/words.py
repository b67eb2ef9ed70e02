"""words.py DISKS STEP...: takes each step in turn, with the folder m0, m1, ... that DISKS names for this process.

A step is NAME:restore, NAME:save, NAME:flush or NAME:close for the checkpoint of that name, NAME:OPTION to make it with
that option, or crash:DISKS, which kills the processes there and goes on with the others.
"""

import os
import signal
import sys

import sennit

disks, *steps = sys.argv[1:]
disk = disks[int(os.environ["SENNIT_JOB_RANK"])]
job = sennit.join(survive=True)
checkpoints: dict[str, sennit.Checkpoint] = {}


def crash(victims: str) -> None:
    try:
        job.barrier()
        if disk in victims:
            os.kill(os.getpid(), signal.SIGKILL)
        job.barrier()
    except sennit.PeerFailed:
        job.recover(0)


def take(name: str, action: str) -> object:
    if name == "crash":
        return crash(action)
    if name not in checkpoints:
        options = {action: True} if action.startswith("may_") else {}
        copies = int(os.environ.get("COPIES", "1"))
        checkpoints[name] = sennit.Checkpoint(job, copies, name=name, folder=f"m{disk}", **options)
    if action == "restore":
        return checkpoints[name].restore().version
    if action == "close":
        return checkpoints.pop(name).close()
    return None if action.startswith("may_") else getattr(checkpoints[name], action)()


for step in steps:
    try:
        outcome = f"gave {take(*step.split(':'))}"
    except sennit.Error as error:
        outcome = f"failed: {error}"
    os.write(1, f"{step} {outcome}\n".encode())
job.finish()
