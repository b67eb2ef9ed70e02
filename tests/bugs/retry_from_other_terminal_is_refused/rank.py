"""rank.py STAGE: fails before it joins if the file $BROKEN exists on rank 1, as for a missing input."""
import os, sys
import sennit

if os.environ["SENNIT_JOB_RANK"] == "1" and os.path.exists(os.environ["BROKEN"]):
    sys.exit(1)
with sennit.join(timeout=25) as job:
    os.write(1, f"rank {job.rank} had the stages {' '.join(job.all_gather(sys.argv[1]))}\n".encode())
