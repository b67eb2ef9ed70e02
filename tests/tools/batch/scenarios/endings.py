"""A surviving job that ends as its argument says."""

import os
import subprocess
import sys
import time

import sennit

how = sys.argv[1]
if how == "fails_at_once":
    sys.exit(3)
is_second = os.environ["SENNIT_JOB_RANK"] == "1"
job = sennit.join(survive=True, team_size=2 if how == "is_awaited_by_team" else None)
while True:
    try:
        job.barrier()
        if how == "fails_for_ever" or (is_second and how.startswith(("is_awaited", "is_done_without"))):
            os._exit(3)
        if how == "has_late_notice":
            checkpoint = sennit.Checkpoint(job, folder=f"disk{job.rank}")
            checkpoint.restore()
            checkpoint.save(step=1)
            checkpoint.flush()
            job.give_notice()
        if how == "dies_inside_finish" and "SLURM_RESTART_COUNT" not in os.environ:
            if is_second:  # It stops once it has asked to finish, and dies once the others have agreed.
                kills = "sleep 4; kill -STOP $PPID; touch stopped; until [ -e over ]; do sleep 0.1; done; kill -9 $PPID"
                subprocess.Popen(["sh", "-c", kills])
            while job.rank == 0 and not os.path.exists("stopped"):
                time.sleep(0.05)
        job.finish()
        break
    except sennit.PeerFailed:
        job.recover(wait_for_replacements=None if how.startswith("is_awaited") else 2)
if is_second and how == "fails_after_finish":
    sys.exit(3)
if how == "dies_inside_finish":
    open("over", "w").close()
    time.sleep(0 if "SLURM_RESTART_COUNT" in os.environ else 15)
    os.write(1, b"result\n")
