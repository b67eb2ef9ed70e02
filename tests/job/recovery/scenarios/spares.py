"""An elastic job that does what files tell it. It grows once `grow` exists, and finishes once `stop` does.
With an argument, it waits for `recover` between `resize` and that call."""

import os
import sys
import time

import sennit


def say(text: str) -> None:
    os.write(1, f"{text}\n".encode())


def all_see(file: str) -> bool:
    return bool(job.world.all_reduce(int(os.path.exists(file)), "min"))


say(f"pid {os.environ.get('SENNIT_JOB_RANK')} {os.getpid()}")
job = sennit.join(survive=True)
while True:
    try:
        job.barrier()
        say(f"rank {job.rank} of {job.size} goes on in epoch {job.epoch}")
        if job.epoch == 0 and job.rank == 1 and os.path.exists("crash"):
            os.kill(os.getpid(), 9)
        while not (all_see("grow") and job.should_resize(8)):
            time.sleep(0.05)
            if all_see("stop"):
                job.finish()
                say(f"rank {job.rank} has finished")
                sys.exit()
        job.resize(8)
        say("halted")
        while len(sys.argv) > 1 and not os.path.exists("recover"):
            time.sleep(0.05)
    except sennit.PeerFailed:
        pass
    if job.recover(wait_for_replacements=0).has_left:
        say("has left")
        break
