"""until_notice.py FOLDER TEAM_SIZE [STEP]: restores, saves that step, and waits for notice.

While it waits, it saves and flushes once more if the file `again` appears.
It makes its checkpoint only once there is no file `loading`. An @ in FOLDER stands for the process's first rank.
The processes whose first ranks are in LATE_NOTICE get notice between `should_resize` and `resize`.
A failed restore is an error, unless the file `spare-leaves` exists.
"""

import os
import sys
import time

from meeting import start_together

import sennit

folder, team_size, *steps = sys.argv[1:]
slot = os.environ["SENNIT_JOB_RANK"]
os.write(1, f"pid {slot} {os.getpid()}\n".encode())
start_together()
job = sennit.join(survive=True, team_size=int(team_size))
while os.path.exists("loading"):
    time.sleep(0.05)
checkpoint = sennit.Checkpoint(job, folder=folder.replace("@", slot), disk_every=int(os.environ.get("DISK_EVERY", 1)))
has_saved_again = False


def has_left() -> bool:
    return (job.recover(0) if os.environ.get("SHRINK") else job.recover()).has_left


while True:
    try:
        restored = checkpoint.restore()
    except sennit.PeerFailed:
        # A spare that leaves on notice at the moment when the job calls it is a rank that has failed.
        if job.epoch == 0 or not os.path.exists("spare-leaves"):
            raise
        if has_left():
            break
        continue
    if steps and job.epoch == 0:
        checkpoint.save(step=int(steps[0]), data=os.urandom(2_500_000))
    os.write(1, f"ready with {restored.get('step')}\n".encode())
    if job.epoch == 0 and os.path.exists("held"):
        while not job.should_resize():
            time.sleep(0.05)
        os.write(1, b"a spare waits\n")
    while os.path.exists("held") or not job.should_resize(job.size):
        if os.path.exists("again") and not has_saved_again:
            has_saved_again = True
            checkpoint.save(step=0, data=os.urandom(2_500_000))
            try:
                checkpoint.flush()
                os.write(1, b"flushed again\n")
            except sennit.Error as error:
                os.write(1, f"cannot flush again: {error}\n".encode())
        time.sleep(0.05)
    if slot in os.environ.get("LATE_NOTICE", "").split():
        job.give_notice()
    job.resize(job.size)
    if has_left():
        break
