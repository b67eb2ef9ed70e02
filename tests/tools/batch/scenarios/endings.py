"""A surviving job that ends as its argument says."""

import os
import sys

import sennit

how = sys.argv[1]
if how == "fails_at_once":
    sys.exit(3)
is_second = os.environ["SENNIT_JOB_RANK"] == "1"
job = sennit.join(survive=True)
while True:
    try:
        job.barrier()
        if how == "fails_for_ever" or (is_second and how in ("is_awaited_in_vain", "is_done_without")):
            os._exit(3)
        if how == "has_late_notice":
            checkpoint = sennit.Checkpoint(job, folder=f"disk{job.rank}")
            checkpoint.restore()
            checkpoint.save(step=1)
            checkpoint.flush()
            job.give_notice()
        job.finish()
        break
    except sennit.PeerFailed:
        job.recover(wait_for_replacements=None if how == "is_awaited_in_vain" else 2)
if is_second and how == "fails_after_finish":
    sys.exit(3)
