"""chained_rank.py TEAM_SIZE SIZE FAULT VICTIM: counts three further steps in two checkpoints, and checks each restore.

The file floor-TEAM-NAME has the last step that was flushed, and spare-TEAM-NAME exists if a disk may be lost since.
"""

import os
import signal
import sys
import time
from pathlib import Path

from meeting import start_together

import sennit

team_size, size, fault, victim = int(sys.argv[1]), int(sys.argv[2]), sys.argv[3], sys.argv[4]
start_together()
job = sennit.join(survive=True, team_size=team_size, teams_redo_lost_work=team_size > 0)
checkpoints = {name: sennit.Checkpoint(job, name=name, folder="own/a") for name in ("mesh", "field")}
slot = os.environ["SENNIT_JOB_RANK"]
os.write(1, f"joined {slot}\n".encode())
is_struck = slot == victim or fault == "power"
faults_wait = team_size > 0 and "EARLY_FAULTS" not in os.environ


def die() -> None:
    os.write(1, f"dies {slot}\n".encode())
    os.kill(os.getpid(), signal.SIGKILL)


def restore(name: str) -> int:
    floor = Path(f"floor-{job.team}-{name}")
    least = int(floor.read_text().split()[-1]) if floor.exists() else 0
    restored = checkpoints[name].restore()
    parts = restored.inherited | ({restored.part: restored} if restored and restored.part >= 0 else {})
    is_whole = all(values["data"] == bytes([part, restored.version % 256]) * 9999 for part, values in parts.items())
    if restored.version < least or not is_whole:
        os.write(1, f"WRONG: team {job.team} got version {restored.version} of {name} after {least}\n".encode())
    call = f"{job.team}/{job.epoch}/{name}"
    os.write(1, f"got {call} {job.size} {restored.parts} {' '.join(map(str, parts))}\n".encode())
    return restored.version


def flush(name: str) -> None:
    try:
        version = checkpoints[name].flush()
    except sennit.Error as error:
        if "can become durable" not in str(error):
            raise
        os.write(1, f"unfenced team {job.team}\n".encode())
        return
    if job.rank == 0:
        with open(f"floor-{job.team}-{name}", "a") as floor:
            floor.write(f"{version}\n")
        spare = Path(f"spare-{job.team}-{name}")
        spare.touch() if job.size > 1 else spare.unlink(missing_ok=True)


def work() -> bool:
    """Returns whether the job has finished."""
    try:
        versions = {name: restore(name) for name in checkpoints}
    except sennit.Error as error:
        if "machines that it lacks" not in str(error):
            raise
        os.write(1, f"refused team {job.team}: {error}\n".encode())
        if is_struck and fault in ("crash", "power"):
            die()
        job.finish()
        return True
    Path(f"restored-{job.team}").touch()
    for step in range(1, 4):
        strikes = is_struck and job.epoch == 0 and step == 2
        # A machine that goes takes its disk along, and another team may not have one to spare before it has restored.
        while strikes and faults_wait and not all(os.path.exists(f"restored-{team}") for team in (0, 1)):
            time.sleep(0.01)
        if strikes and fault == "notice":
            job.give_notice()
        for name, checkpoint in checkpoints.items():
            if fault != "reader":
                checkpoint.save(data=bytes([job.rank, (versions[name] + step) % 256]) * 9999)
            if strikes and fault in ("crash", "power"):
                die()
            flush(name)
        if job.should_resize(size):
            job.resize(size)
            return False
    job.finish()
    return True


if fault == "crash" and job.team == 0:
    time.sleep(int(os.environ.get("FIRST_TEAMS_DELAY", "0")))
while True:
    try:
        if work():
            break
    except sennit.PeerFailed:
        if fault == "power":
            die()
    if job.recover(wait_for_replacements=0).has_left:
        break
os.write(1, b"ended\n")
