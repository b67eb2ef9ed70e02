"""What `saving_teams` does, in Python. A rank that has left says its status, and ends with 0 all the same."""

import os
import time

import sennit


def say(text: str) -> None:
    os.write(1, f"{text}\n".encode())


steps = int(os.environ.get("STEPS", "100000"))
with sennit.join(
    survive=True, team_size=int(os.environ.get("TEAM", "0")), teams_redo_lost_work="REDO" in os.environ
) as job:
    say(f"pid {os.environ.get('SENNIT_JOB_RANK') or os.environ['RANK']} {os.getpid()}")
    checkpoint = sennit.Checkpoint(job, folder=os.environ.get("FOLDER"))
    while True:
        step = checkpoint.restore().get("step", 0)
        while step < steps and not job.should_resize():
            time.sleep(0.02)
            step += 1
            checkpoint.save(step=step)
            if job.rank == 0:
                say(f"team {job.team} has saved {step}")
        if step == steps:
            job.finish()
            if job.rank == 0:
                say(f"team {job.team} has finished")
            break
        checkpoint.save(step=step)
        job.resize()
        if job.recover(0).has_left:
            say(f"has left with status {job.exit_status()}")
            break
