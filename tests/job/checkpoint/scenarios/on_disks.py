"""on_disks.py FOLDER DISKS WORD...: restores, and acts on each word. "@" stands for the process's letter in DISKS."""

import glob
import os
import signal
import sys
import time

from meeting import start_together

import sennit

# The ranks' tracebacks would be mixed word by word.
sys.excepthook = lambda kind, error, _: os.write(2, f"{kind.__module__}.{kind.__name__}: {error}\n".encode())
folder, disks, *words = sys.argv[1:]
start_together()
if "late" in words and os.environ["SENNIT_JOB_RANK"] == "1":
    time.sleep(8)
while "after_restore" in words and os.environ["SENNIT_JOB_RANK"] == "1" and not os.path.exists("restored"):
    time.sleep(0.05)
job = sennit.join(survive=True, team_size=int("teams" in words), teams_redo_lost_work="redo" in words)
checkpoint = sennit.Checkpoint(job, folder=folder.replace("@", disks[int(os.environ["SENNIT_JOB_RANK"])]))


def restore() -> None:
    restored = checkpoint.restore()
    os.write(1, f"restored {restored.get('step') if restored else 'nothing'} in team {job.team}\n".encode())


def lose_last_rank() -> None:
    try:
        job.barrier()
        if job.rank == job.size - 1:
            os.kill(os.getpid(), signal.SIGKILL)
        job.barrier()
    except sennit.PeerFailed:
        job.recover(0)


if "oversleep" in words and job.team == 1:
    os.write(1, f"pid 1 {os.getpid()}\n".encode())
    os.kill(os.getpid(), signal.SIGSTOP)
if "early_crash" in words:
    lose_last_rank()
restore()
for word in words:
    if word.isdigit():
        checkpoint.save(step=int(word))
    elif word == "flush":
        checkpoint.flush()
    elif word == "await_spare":
        while not job.should_resize():
            time.sleep(0.05)
    elif word == "await_reader":
        os.mkdir("written")
        while os.path.exists("written"):
            time.sleep(0.05)
    elif word == "await_mark":  # The spare, on disk 0, enlists a moment after the job has heard of it.
        while len(glob.glob("disk0/a/*/*.durable")) < 2 and checkpoint.save(step=12) < 200:
            checkpoint.flush()
            time.sleep(0.05)
    elif word == "after_restore":
        os.mkdir("restored")
    elif word == "await_later_mark":
        while all("version-1." in mark for mark in glob.glob("disk0/a/*/*.durable")):
            checkpoint.save(step=12)
            checkpoint.flush()
    elif word == "grow" and job.epoch == 0:
        while not job.should_resize():
            time.sleep(0.05)
        checkpoint.save(step=1)
        job.resize()
        job.recover(0)
        restore()
    elif word == "lose_team" and job.team == 1:
        checkpoint.flush()
        os.kill(os.getpid(), signal.SIGKILL)
    elif word == "lose_team" and job.team == 0:
        while not os.path.exists("team-2-has-begun"):
            time.sleep(0.05)
    elif word == "lose_team":
        os.mkdir("team-2-has-begun")
    elif word == "outlive_first_team" and job.team == 0:
        checkpoint.save(step=8)
        checkpoint.flush()
        os.kill(os.getpid(), signal.SIGKILL)
    elif word == "outlive_first_team":
        while any(team.number == 0 and team.peers for team in job.teams()):
            time.sleep(0.05)
    elif word == "shrink":
        lose_last_rank()
        restore()
    elif word == "crash":
        while not os.path.exists("stalled"):
            time.sleep(0.05)
        lose_last_rank()
        restore()
        os.makedirs("mended", exist_ok=True)
        while checkpoint.durable() == 0:
            time.sleep(0.05)
    elif word == "disagree":
        other = sennit.Checkpoint(job, name="other")
        one = sennit.Checkpoint(job, name="one")
        if "later" in words:
            one.save()
            other.save()
        (one.save if job.rank == 0 else other.save if "other" in words else job.world.barrier)()
job.finish()
